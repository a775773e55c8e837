# `init` drafted shifted columns for unnamed row numbers

Case: `init-row-names-shift-columns`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** Each range stood under the next column's name.

**Cause.** The draft did not compare the rows' length with the header's.

**Fix.** It refuses such a file, as import does.

**Test.** `draft_finds_the_status_the_tag_and_the_time_of_measurement`.

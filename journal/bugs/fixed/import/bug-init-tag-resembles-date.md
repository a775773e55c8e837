# `init` merged files whose tags end like a year and a month

Case: `init-tag-resembles-date`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** `AI_2001_01` and `AI_2001_02` became the tag `AI`.

**Cause.** The suffix always counted as a date.

**Fix.** It stays if its year is over five years from that of the file's rows.

**Test.** `draft_finds_the_status_the_tag_and_the_time_of_measurement`.

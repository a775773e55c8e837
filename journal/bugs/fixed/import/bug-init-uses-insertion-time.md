# `init` took the time of insertion for that of the measurement

Case: `init-uses-insertion-time`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** Every row was an hour late.

**Cause.** Any column with a clock time came before one with a time's name and Unix times.

**Fix.** The named column comes first.

**Test.** `draft_finds_the_status_the_tag_and_the_time_of_measurement`.

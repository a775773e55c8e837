# `init` found no time in `timestamp_ut`

Case: `init-unix-time-column`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** It refused the export.

**Cause.** A numeric time needed one of the exact names.

**Fix.** Without another candidate, a column of Unix times counts if one word of its name is a time's.

**Test.** `draft_finds_the_status_the_tag_and_the_time_of_measurement`.

# One repeated reading made a flag part of the merge key

Case: `one-duplicate-makes-flag-a-key`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** A correction that changed its row's flag was stored beside the old row, and import refused the log.

**Cause.** A text column stayed in the key if it told any two rows apart.

**Fix.** A rare label must explain most of the rows that share a key but differ in their readings. See the [decision](../../../decisions/site/history-sources.md#a-source-changes-its-header).

**Test.** `files_have_the_last_value_of_each_time_and_tag_under_any_change_of_the_header`, and `flag_that_differs_in_the_repeated_hour_is_no_label`.

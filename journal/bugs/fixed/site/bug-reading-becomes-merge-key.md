# A reading became part of the merge key

Case: `reading-becomes-merge-key`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** With several series in a long table, a correction was stored beside its old row, and import refused the log.

**Cause.** The value told more rows apart than any single label.

**Fix.** The key starts with all columns, and loses each one that the rows do not need, readings first. See [the decision](../../../decisions/site/history-sources.md).

**Test.** `test_correction_replaces_its_row_in_a_long_table_with_several_series`.

# Retention deleted stored rows of a table with a date, a time and a tag

Case: `two-labels-lose-stored-rows`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Symptom.** A day that the source had expired vanished from the fetched file when a new day arrived.

**Cause.** The merge key gained one label at a time, and neither the date nor the tag alone removed enough repeats.

**Fix.** The key starts with all columns, and loses each one that the rows do not need, readings first. See [the decision](../../../decisions/site/history-sources.md).

**Test.** `test_retention_removes_no_row_of_a_long_table_with_separate_date_and_time`.

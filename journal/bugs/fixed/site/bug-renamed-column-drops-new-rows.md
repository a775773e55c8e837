# A respelled column lost the period's new rows

Case: `renamed-column-drops-new-rows`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** After `level` became `Level`, or `tag` became `tagname`, import read only the rows from before the change.

**Cause.** The merge kept both columns, and import preferred the old one, which was empty in new rows.

**Fix.** Columns are paired by import's rule for names, and then by their cells. See the [decision](../../../decisions/site/history-sources.md#a-source-changes-its-header).

**Test.** `files_have_the_last_value_of_each_time_and_tag_under_any_change_of_the_header`, and `test_old_and_new_rows_are_read_after_a_column_changes_its_spelling`.

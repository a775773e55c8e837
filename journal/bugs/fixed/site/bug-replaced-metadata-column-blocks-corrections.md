# After a long table replaced an unused column, a correction stopped the site

Case: `replaced-metadata-column-blocks-corrections`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `priority` became `note`, and the next correction conflicted with a file that had been set aside.

**Cause.** Any dropped column of numbers beside any new column counted as the replaced values.

**Fix.** The values count as replaced only if the new column has numbers and no column `value` remains. **Limit:** with another name for the values, one unused column of numbers that replaces another still sets the table aside.

**Test.** `rows_get_corrections_after_an_unused_column_is_replaced`.

# A column's name counted as a time

Case: `column-name-resembles-time`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Every fetch failed with a column such as `B1-AHU01-TT101`.

**Cause.** Any line with a cell like a time was a row, so the table had no header.

**Fix.** A row needs a time in a column in which most lines have one. Only a command's response can lack a table.

**Test.** `test_column_name_with_digits_and_dashes_is_fetched`.

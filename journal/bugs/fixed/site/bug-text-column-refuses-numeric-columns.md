# A column of text with decimal commas refused the columns of numbers beside it

Case: `text-column-refuses-numeric-columns`. **Found by** a tester of the site's programs.

**Symptom.** Import said that a `float8` has another decimal mark than the rest of the file.

**Cause.** A file had one decimal mark.

**Fix.** A typed source's column of numbers always has decimal points.

**Test.** `test_text_keeps_its_decimal_mark_beside_numbers_and_after_its_column_has_become_one`.

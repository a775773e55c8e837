# A column's new type changed the meaning of its stored text

Case: `column-type-change-rescales-stored-text`. **Found by** a tester of the site's programs.

**Symptom.** After a PostgreSQL column of text with decimal commas became `float8`, the stored `-1,234` was read as -1234.

**Cause.** One list of text columns describes all files of a source, and followed the present types.

**Fix.** A cell with a comma can only have been text, and has the site's decimal mark. A change of the list also makes the fetch request every stored period.

**Test.** `test_text_keeps_its_decimal_mark_beside_numbers_and_after_its_column_has_become_one`.

**Cost.** One full fetch after such a change.

# A unit in a tag's description counts only after the tag's exact name

**Known issue (wrong rows or no advice).** In a long table, a description such as `Tank inflow in l/s` is ignored for the tag `inflow`, and the values are read in the task's unit. Give `format.columns.NAME.unit`.

Case: `tag-description-needs-the-tag-name`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Cause.** `list_remarked_units` needs the words before "in" to match the tag's name, although the row says which tag it describes.

**Why it is open.** No fix was tried.

**Test.** `test_unit_in_a_description_with_other_words_is_questioned` is expected to fail.

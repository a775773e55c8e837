# A row in an earlier file conflicted with its later correction

**Found by** a tester of the site's programs. Case: `correction-after-new-delimiter-conflicts`

**Symptom.** After a new delimiter, a row with an expired reading stayed in an earlier file. A later correction of another column failed every import.

**Cause.** The earlier file lost only the numbers that differed at that moment.

**Fix.** It also loses each equal number with a decimal mark. [Integers stay](../../open/bug-earlier-file-keeps-integers.md).

**Test.** `test_correction_applies_to_a_row_that_an_earlier_file_keeps`.

# A new delimiter with a dropped column blocked every correction

**Found by** a tester of the site's programs. Case: `new-delimiter-and-column-block-corrections`

**Symptom.** The first later correction failed every import.

**Cause.** If any stored column had no counterpart, the whole table stayed as a copy.

**Fix.** A dropped column of numbers counts as empty in the response. A dropped text may be a unit or a tag, so [that copy stays](../../open/bug-earlier-file-keeps-integers.md).

**Test.** `test_correction_applies_to_a_row_that_an_earlier_file_keeps`.

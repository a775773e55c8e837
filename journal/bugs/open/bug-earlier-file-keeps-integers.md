# A copy in an earlier file can conflict with a later correction

**Known issue (wrong rows or no advice).** If a source changes its delimiter and also drops readings or a column, an earlier file keeps its integers, or all values if a column of text is dropped. A later correction of one fails the import until that value is removed from the file.

**Found by** a developer, while fixing [the same fault for fractions](../fixed/site/bug-correction-after-new-delimiter-conflicts.md).

**Cause.** No fetch changes an earlier file again. A fetch has no task, so it cannot tell an integer reading from a numeric tag or series outside the key.

**Attempts.** Clearing equal numbers fixed it for fractions. It was not extended to integers, since a cleared tag would silently lose the kept reading. Merging each response into the earlier files is untried.

**Expected failure.** `test_later_correction_applies_to_an_integer_in_an_earlier_file`.

# A file that could not be merged kept superseded rows

Case: `kept-file-conflicts-with-correction`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** After a correction beside a cell with a line break, import found both values and refused the log.

**Cause.** A quoted line break split its row, so the stored file counted as incompatible and was kept whole.

**Fix.** Lines end outside quotes, and a column that the source has dropped stays in the merged file.

**Test.** `test_correction_applies_beside_a_cell_with_a_line_break`.

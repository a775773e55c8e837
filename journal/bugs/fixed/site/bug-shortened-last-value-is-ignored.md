# A correction of the last cell was taken for a cut response

Case: `shortened-last-value-is-ignored`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** 900 stayed after the source had corrected it to 90.

**Cause.** A last line that is the start of a stored row counted as cut, for every kind of source.

**Fix.** Only a command's response can be cut. If its last line has all cells of the last stored row, the period is requested again, and the same line twice is a correction. That costs one request. A command that is cut twice at the same byte of that cell is misread.

**Test.** `shortened_last_value_applies_once_a_second_response_confirms_it`, and `test_correction_of_the_last_cell_applies_if_it_is_a_prefix`.

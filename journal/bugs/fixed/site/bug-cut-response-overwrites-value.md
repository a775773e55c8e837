# A response that ended within a number changed a stored value

Case: `cut-response-overwrites-value`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `501.5` became `50` after a pipeline's input was cut.

**Cause.** The last line counted as a correction.

**Fix.** A last line that is only the start of a stored row is ignored.

**Test.** `row_that_is_cut_at_any_byte_changes_no_stored_value`.

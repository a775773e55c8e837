# One flipped bit in a policy file made `advise` panic

Case: `damaged-policy-file-panics`. **Found by** a tester of the guards, in 0.4.0.

**Symptom.** An index in the calibration was out of bounds.

**Cause.** The graph is checked against its parameters, but nothing checked the calibration.

**Fix.** The calibration ends in a checksum.

**Test.** `policy_with_a_changed_digit_in_its_calibration_is_refused`.

**Cost.** A file of 0.4.0 has none until it is derived again. A network's weights have no checksum.

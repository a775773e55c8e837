# An operator's large setpoint jump starts a fallback

**Found by** the developer who examined [`live-lag-of-action-off-by-one`](bug-live-differs-from-shadow.md).

**Symptom.** An operator raises the setpoint by 25 K or more for one step. Advice can then stop for 12 steps with "the reward fell far below its
prediction". The plant's own controller acts meanwhile. In the test plant, one of six such jumps did it.

**Likely cause.** The supervisor charges the loss of every step that follows advice, whoever set the setpoint. Far outside the log, the reward's
reference, which is linear in the stored energy, does not explain the cost.

**State.** No fix has been attempted. Excusing steps outside the log's range would also excuse a real loss that advice caused, and needs closed-loop measurements.

**Expected failure.** `test_an_operators_setpoint_jump_is_not_taken_for_a_sudden_loss`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. This is intended: an operator who overrides advice at a high cost keeps control for 12 steps, and excusing such
steps would excuse real losses. `test_advice_resumes_within_two_fallbacks_of_an_operators_setpoint_jump` replaces the expected failure.

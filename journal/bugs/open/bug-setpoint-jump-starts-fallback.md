# An operator's large setpoint jump starts a fallback (open)

**Known issue (wrong rows or no advice).** An operator's setpoint jump far outside the log can start a fallback of 12 steps.

**Found by** the developer who examined [`live-lag-of-action-off-by-one`](../fixed/supervisor/bug-live-differs-from-shadow.md).

**Symptom.** An operator raises the setpoint by 25 K or more for one step. Advice can then stop for 12 steps with "the reward fell far below its
prediction". The plant's own controller acts meanwhile. In the test plant, one of six such jumps did it.

**Likely cause.** The supervisor charges the loss of every step that follows advice, whoever set the setpoint. Far outside the log, the reward's
reference, which is linear in the stored energy, does not explain the cost.

**State.** No fix has been attempted. Excusing steps outside the log's range would also excuse a real loss that advice caused, and needs closed-loop measurements.

**Expected failure.** `test_an_operators_setpoint_jump_is_not_taken_for_a_sudden_loss`.

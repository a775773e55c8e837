# Live advice differed from `control` in shadow mode after a wrong setpoint

Case: `live-lag-of-action-off-by-one`. **Found by** a tester of release 0.2.0.

**Symptom.** One row has a setpoint of 115. In 0.2.0, `advise --live` declined the row after the one that `control` declined. Since
[that lag was fixed](bug-live-ramp-origin.md), it falls back for 12 rows with "the reward fell far below its prediction", while shadow mode
and the replay decline only that row.

**Cause.** The rows are equal, and the case compares unlike things. The supervisor charges a loss only after it has given advice, and shadow mode
and a replay give none. With `control` in advice mode, all 200 decisions equal those of `advise --live`, and on 0.2.0 two differ.

The fallback also occurs if the plant follows the setpoint. The 25 K jump is outside the log, where the reward's reference extrapolates its
terms for stored energy. So an operator's large change can cost an hour of advice.

**Fix.** None is needed in the rows.

**Test.** `test_live_advice_equals_that_of_control_after_an_operators_setpoint` replaces the script that compared with shadow mode. Its task
observes `lag(setpoint, 1)`, and on 0.2.0 it fails because `advise --live` declines the row after the operator's setpoint.
`live_setpoints_belong_to_the_previous_step` and the property test in `row_agreement.rs` cover the lag.

A second developer changed only the case's mode to `advice`, and deleted the supervisor's state between the two commands. It then passes with 0 of 200 differences, and fails on 0.2.0 with 2.

**Cost.** None.

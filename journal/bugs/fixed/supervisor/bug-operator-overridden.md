# Without a trial, advice overrode an operator

Cases: `operator-overridden-without-trial`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** All 288 steps overrode a setpoint that was 3 K beyond the log's.

**Cause.** The check covered only setpoints with an amplitude.

**Fix.** It covers every setpoint, except one whose limits allow a single value, since its baseline is not the own controller's.

**Test.** `an_operator_keeps_control_without_a_trial`.

**Cost.** The policy pauses while the operator stays outside the logged range.

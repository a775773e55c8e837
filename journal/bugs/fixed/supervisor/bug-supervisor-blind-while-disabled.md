# The supervisor saw nothing while `enable` was off

Cases: `supervisor-blind-while-disabled`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** After `enable` returned, the policy overrode the operator, and acted on a stuck sensor.

**Cause.** Disabled steps and shadow mode only got a preview.

**Fix.** `LiveAdvisor::observe_row` updates the monitors in those steps, and records no advice and no block of a trial.

**Test.** `test_an_operator_who_took_over_with_enable_keeps_control`.

**Cost.** Shadow mode stores the supervisor's state, and a period in it restarts a trial's trust region.

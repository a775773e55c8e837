# A recorded row held another step's setpoint (shadow-records-next-setpoint, K26)

Found by testers of release 0.2.0.

**Symptom.** K26 (`recorded-action-after-fallback`): after a fallback, the row held the setpoint at the step's end. In shadow
mode, a plant that changes its setpoint on the step boundary had the next step's value in every row.

**Cause.** The action came from the next step's first poll. The time-weighted mean of 0.3.0 had already fixed K26, but it
still counted that poll for the last interval, and for time after the step's end: 185 of 200 rows were wrong.

**Fix.** `SetpointMean` ends at the step's end, and holds the step's last reading until then. The next step's poll counts
only if no poll followed the service's last write. A step with no poll since a restart has no setpoint.

**Tests.** `the_next_steps_setpoint_is_left_out`, `tests/control/test_recording.py`, and for K26
`test_a_fallback_within_a_step_is_recorded_with_the_mean_setpoint`. `each_value_is_weighted_by_its_duration` got a poll
before the step's end, since it had relied on the next step's poll.

**Cost.** A restart across a step boundary leaves one more row without an action.

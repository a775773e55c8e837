# A slowly updated sensor that freezes is never detected

Found by the tester of the supervisor's fixes, and again by the tester of the first fix. Release 0.2.0 detected it.

**Symptom.** A constraint's sensor was updated every third step, and then froze. In 14 days of a trial, over 2,100 advised steps violated the constraint.

**Cause.** The row reader takes such a sensor for a coarse one, and checks those only if they measure the weather. The supervisor did not check it either:
since [fc78363](../supervisor/bug-coarser-live-sensor-declined.md) if only the live feed repeats half of its readings, and for lack of a profile if the log does too.

**Fix.** Every constraint that changes in a tenth of its logged steps, which was the condition of 0.2.0, has a limit on equal readings at any live rate, except at its
[resting values](bug-resting-constraint-declined.md). So has one whose logged runs mostly have 2 to 12 readings, if its median change is over 4 times its resolution.
A logged run of over 8 times the 99th percentile is a past fault, and does not raise the limit. That is 52 steps if every third step has a new value. No case has a violation now.

**Failed attempts.** With the same limit for a disturbance, a calm outdoor temperature with a resolution of 0.5 K counted as frozen. Its limit is doubled.
The second condition alone (b6adba1) missed a sensor with two decimals or with irregular updates, and a past freeze of three days delayed the detection by six days.

**Cost.** [A constraint that is much coarser live than in the log can be declined.](bug-coarse-live-constraint-declined.md)

**Second fix.** Periodic updates may have any interval, and the check for being stuck with noise runs on a slow sensor's updates. With an update every third step it takes
about 720 steps, and with one every 24 steps a freeze takes 480. [No other measured case got worse.](../../../measurements/frozen-sensor-table.md) A readback that is rewritten periodically, and then
keeps one value for 20 periods, now counts as frozen at any period.

**What remained.** A constraint that changes in under a tenth of the steps is not checked if it is coarse, or if its updates are irregular and over 12 steps apart. It looks like a steady
process or an operator's setting. One that is coarse, or irregularly updated, is not checked for being stuck. The rows `1 K` and `random updates` of the table record both.

**Tests.** In `crates/supervisor/src/sensors.rs`: `a_slowly_updated_sensor_that_freezes_is_detected`, `a_constraint_that_is_slowly_updated_in_the_log_is_checked_for_freezing`,
`a_slowly_updated_constraint_with_few_decimals_is_checked_for_freezing`, `an_irregularly_updated_constraint_is_checked_for_freezing`,
`a_past_freeze_of_a_slowly_updated_constraint_does_not_raise_its_limit`, `a_slowly_updated_constraint_is_checked_for_being_stuck_with_noise` and
`a_constraint_with_over_12_steps_between_its_updates_is_checked_for_freezing`. Expected failure: `a_coarse_constraint_that_freezes_is_detected`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). Each constraint's sensor that changes in the log gets a `max_constant_seconds`. `a_coarse_constraint_that_freezes_is_detected` passes. A coarse or irregular sensor is still not checked for being stuck with noise.

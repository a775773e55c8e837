# A slowly updated sensor that freezes is never detected

Found by the tester of the supervisor's fixes. Release 0.2.0 detected it.

**Symptom.** A constraint's sensor was updated every third step, and then froze. In 14 days of a trial, over 2,100 advised steps violated the constraint.

**Cause.** The row reader takes such a sensor for a coarse one, and checks those only if they measure the weather. The supervisor did not check it either:
since [fc78363](bug-coarser-live-sensor-declined.md) if only the live feed repeats half of its readings, and for lack of a profile if the log does too.

**Fix.** The limit on equal readings applies at any live rate: 52 steps for a constraint that is updated every third step. A constraint also gets a profile
if most of its logged runs have 2 to 12 readings and its median change is over 4 times its resolution. Neither case has a violation now.

**Failed attempt.** With the same limit for a disturbance, a calm outdoor temperature with a resolution of 0.5 K counted as frozen. Its limit is doubled.

**Cost.** A constraint that is much coarser live than in the log is declined if it stays constant beyond the limit, which is at most 239 steps
unless the log has longer runs. One that is slowly updated in the log is not checked for being stuck with noise, and one with over 12 steps between its logged updates is not checked at all.

**Tests.** `a_slowly_updated_sensor_that_freezes_is_detected` and `a_constraint_that_is_slowly_updated_in_the_log_is_checked_for_freezing`.

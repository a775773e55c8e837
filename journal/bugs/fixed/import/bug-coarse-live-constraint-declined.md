# A working constraint that is much coarser live than in the log is declined as frozen

Found by the tester of the sensor fixes. Release 0.2.0 did not have it.

**Symptom.** A return temperature has a resolution of 0.01 K in the log, and 1 K live. 251 of 3,456 steps are declined with "return_limit is frozen", and 27 with 0.5 K.

**Cause.** The limit on equal readings, at most 239 steps unless the log has longer runs, assumes independent repeats. A steady process keeps a coarse reading constant for longer.

**Failed attempt.** fc78363 had no limit for a feed that repeats half of its readings. [A slowly updated sensor that froze](bug-slow-sensor-freeze-undetected.md) then gave unsafe
setpoints, which is worse than lost advice. A limit from the log rounded to the live resolution
removed most wrong declines, but [a freeze then took 42 hours to detect instead of 4](../../../measurements/frozen-sensor-table.md).

**Test.** `a_constraint_that_is_much_coarser_live_than_in_the_log_has_no_fault`, an expected failure.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). The reason names `max_constant_seconds`, and a declared one replaces the supervisor's limit for a coarse feed. `a_constraint_that_is_much_coarser_live_than_in_the_log_follows_its_declared_limit` shows it. Without that key, such a feed is declined more often than before.

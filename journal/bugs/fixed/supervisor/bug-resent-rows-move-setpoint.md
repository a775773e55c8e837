# Rows that a feed repeats to a running process count as new steps

Found by the tester of the supervisor's fixes.

**Symptom.** With a mean of 24 steps and queries that overlap by 30 rows, a trial lost all 700 advised steps. With a mean of 100, one repetition of 110 rows lowered setpoints by up to 5.3 K.

**Cause.** A repetition that begins before the [retained rows](bug-repeated-live-rows-drop-history.md) has unknown lags, so its fingerprints differed as after a corrected clock.
The rows counted as unmetered steps of the own controller, and the baseline moved to the policy's setpoints.

**Fix.** A row at an earlier time that has a problem is no evidence of a corrected clock, and counts as repeated. Its constraints are still checked.
One repetition now changes no setpoint in either case, and overlapping queries lose no advice.

**Cost.** After a clock is set back by less than a block, the supervisor learns nothing from the declined rows until the lags are known.

**Test.** `repeated_rows_with_unknown_lags_do_not_change_a_running_supervisor`.

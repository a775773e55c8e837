# A sensor that failed before a start passed for a constant or absent one

Cases: `restart-accepts-frozen-sensor`, `live-restart-drops-constraint`. **Found by** a tester of release 0.2.0.

**How it showed.** After a restart, the policy acted with a frozen or empty constraint sensor.

**Cause.** Only the running process's rows said whether a column was a measurement.

**Fix.** The stored sensor history had already fixed both cases, but not a first start or a lost state file. The policy's
calibration now lists the constraints that the log measures, and a live row without one is declined.

**Test.** `test_a_sensor_that_froze_before_a_restart_stays_frozen`,
`a_constraint_sensor_of_the_log_is_not_absent_if_it_failed_before_the_first_live_row`.

**Cost.** A live feed must carry each constraint sensor that the log has.

# A short sensor fault drives the setpoint to its maximum (open)

**Known issue (harm to a plant).** After a few wrong readings of a constraint's sensor, advice can move a setpoint to its maximum for hours.
Set `[limits]` to values that the plant can run at.

**Symptom.** After five days of advice, the surplus reads -39 for six steps. After the fallback, advice reaches the maximum of 120, and stays over 3 K above the own controller for
116 steps. The log's maximum is 97.7, and 0.3.0 stayed at 94.6. One wrong reading of the setpoint, 119, gives 7.8 K more.

**Cause.** `Observer::correction` in `crates/constraint/src/filter.rs` has no bound, and `apply_limit` lets a limit override the trust region, even on an unguarded side.

**Not tried.** Handing over to the own controller where the corrected limit leaves the trust region. A plain clamp would keep advising through a real pump loss.

**Expected failure.** `test_short_fault_of_a_constraints_sensor_keeps_advice_near_the_logged_range`.

# A late setpoint line became a row without sensors

**Found by** a tester of the unreleased 0.3.0.

**Symptom.** In a long feed with a held sensor, the setpoint was stamped 20 s after the sensors. 1 of 400 steps had advice instead of 373.

**Cause.** The [fix for held columns](../import/bug-live-column-hold-off-grid.md) put a row at the time of any required column that is not held. The setpoint's row
lacked the constraint's sensor, which started a fallback in every step.

**Fix.** If a required sensor is not held, only such sensors give live rows their times. 373 steps have advice again.

**Test.** `a_late_setpoint_beside_a_held_sensor_is_no_row_of_its_own`.

**Cost.** A step with a setpoint but none of these sensors gets no answer instead of a declined one.

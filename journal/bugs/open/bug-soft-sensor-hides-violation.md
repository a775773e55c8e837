# A soft sensor hides a violation (open)

**Known issue (harm to a plant).** A soft sensor hides what its formula omits, such as a weakened pump.

Found by the developer of the [soft sensors](../../decisions/supervisor/soft-sensors.md).

**Symptom.** The pump loses 30% of its pressure in a trial, at a plant without a remote sensor. With a soft sensor whose `source` is the pump's
setpoint, the remote pressure falls to 0.53, against a bound of 1. Without the soft sensor, the bound holds.

**Cause.** Nothing measures the estimate's error, so an effect that its formula omits counts as margin. Two soft sensors ignore each other for the
same reason. That was not reproduced again.

**State.** No quantile in that journal protected every plant, so the template declares no soft sensor for the pressure.

**Expected failure.** `a_soft_sensor_on_a_setpoint_keeps_the_constraint_after_a_pump_loss`.

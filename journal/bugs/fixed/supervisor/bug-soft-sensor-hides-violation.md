# A soft sensor hides a violation

Found by the developer of the [soft sensors](../../../decisions/supervisor/soft-sensors.md).

**Symptom.** The pump loses 30% of its pressure in a trial, at a plant without a remote sensor. With a soft sensor whose `source` is the pump's
setpoint, the remote pressure falls to 0.53, against a bound of 1. Without the soft sensor, the bound holds.

**Cause.** Nothing measures the estimate's error, so an effect that its formula omits counts as margin. Two soft sensors ignore each other for the
same reason. That was not reproduced again.

**Fix.** A soft sensor that reads a setpoint grants no margin. One that reads only observations follows the weakened pump, and grants margin only once four sites with
the sensor have measured its error ([constraint critic](../../../decisions/learner/constraint-critic.md)).

**Test.** `a_soft_sensor_keeps_the_constraint_after_a_pump_loss_and_one_on_a_setpoint_grants_no_margin`.

**Limit.** A fault between the source and the customer, such as a leak that no flow meter shows, is invisible without the sensor.

# A frozen sensor that the policy's log lacked blocked advice

**Found by** a review of the [fix for absent sensors](../import/bug-absent-sensor-blocks-advice.md).

**Symptom.** Every row had the problem "tank is frozen", although the policy was derived without that optional sensor.

**Cause.** The detector of frozen sensors did not know which columns the policy's log lacked.

**Fix.** It reports none of them. A frozen input is still invalid, and a reading beyond a constraint's bound still stops the policy.

**Test.** `a_frozen_sensor_that_the_policys_log_lacked_is_no_problem`. No cost.

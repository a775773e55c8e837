# OPC UA history trained on substituted values

**Found by** a review of release 0.4.0.

**Symptom.** 1,000 of 3,000 readings had `GoodLocalOverride` and an offset of 200. All were imported, although `control` refuses them.

**Cause.** The source tested only the status's severity.

**Fix.** Both use `check_measurement`. A fetch does not know the task, so it marks such a value, and import drops it unless the tag is a setpoint. A stored value gets its mark when its period is next fetched.

**Test.** `test_substituted_value_counts_as_a_setpoint_but_not_as_a_measurement`.

**Cost.** A price that is entered by hand needs `max_age_seconds = inf`, as in `control`.

# Advice enforced the constraint of a sensor that import calls absent

Case: `absent-sensor-blocks-advice`. **Found by** a tester of release 0.2.0.

**Symptom.** An optional sensor read `Bad` on every row, or was empty after a fifth of the log. `check-log` listed it as absent,
but `advise` answered `baseline` on every row without a reading.

**Cause.** Replay and live rows took a column for present after one cell of any kind. For the same reason, a live reward could include a
meter that the log's reward lacked.

**Fix.** The site policy's calibration names the columns that its log lacked, and the reader evaluates the task's expressions without them.
It also evaluates them with these columns, so that a valid reading of a new sensor still stops the policy through a constraint or `running`.
Import now calls a constraint's sensor absent if it has no reading at all.

**Rejected.** Masking the columns would have ignored a real violation for as long as a new sensor covers under half of the log.

**Test.** `a_column_that_the_policys_log_lacked_can_only_stop_the_policy`, `a_bad_sensor_that_the_log_lacked_blocks_no_advice_but_its_violation_does`.

**Cost.** While a plant reports such a column, expressions are evaluated twice, and a replay holds its rows twice. A policy from before the
fix behaves as before, until the next is derived. A new policy's list applies from the row after the one that loads it.

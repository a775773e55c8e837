# A sensor that also gives the reward was recorded one step early (shared-tag-records-next-reading)

Found by a tester of release 0.2.0.

**Symptom.** With one tag mapped to an observation and the reward, each row held the next step's observation.

**Cause.** A tag has one cell, and the cell of each reward or setpoint tag was moved to the previous row.

**Fix.** A tag that the task also reads as a sensor stays in its own row. The recorded log then equals a historian's export
of the same tags, in which such a reward is also the value at the step's start. A setpoint's tag [keeps its mean](bug-shared-setpoint-tag.md).

**Test.** `test_a_sensor_that_also_gives_the_reward_keeps_its_own_reading`.

**Cost.** None. Rows that were already recorded are not corrected.

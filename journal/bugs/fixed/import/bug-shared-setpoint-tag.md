# A setpoint that was also a sensor was recorded one step late (shared-setpoint-tag-records-previous-action)

Found by a tester of the unreleased 0.3.0.

**Symptom.** Each row held the previous step's setpoint as its action. After that was undone, the sensor imported the step's mean
setpoint instead of its reading at the step's start, as in 0.2.0.

**Cause.** A tag had one cell. The [fix for shared tags](bug-shared-tag.md) gave it to the sensor's reading, which precedes the write.

**Fix.** The setpoint's cell holds its mean. The reading has a second column, `pessimist_reading_TAG`, which import and a restarted
service prefer for the sensor.

**Test.** `test_a_setpoint_that_is_also_a_sensor_is_recorded_as_its_mean`, `test_a_sensor_that_is_also_a_setpoint_keeps_its_own_reading`,
`a_sensor_on_a_setpoints_tag_is_imported_from_its_own_recorded_column`. The second had expected 71.25 from a register with a resolution of
0.1, so it could never pass. It now sets 71.2, and names the column.

**Cost.** One more recorded column at such plants. Rows that were already recorded are not corrected.

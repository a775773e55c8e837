# A setpoint that is sent on change broke the ramp

Case: `on-change-setpoint-breaks-ramp`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** In a long feed with a held setpoint, sent on change as the last line of its timestamp, 37 of 373 setpoints exceeded a ramp of 1 K, with moves of up to 7.1 K.

**Cause.** A row waited for a held setpoint only if the previous step had one, so the ramp started from the value before the change.

**Fix.** A row waits for a held setpoint with a ramp as long as its latest change came under the timestamp of a step's sensors.

**Test.** `a_long_row_waits_for_a_ramped_setpoint_that_is_sent_on_change_after_the_sensors`.

**Cost.** In such a feed, a row without a change is answered when a later time arrives. After a change at a time of its own, no row waits, since
a feed that awaits the advice sends the same lines. So if the next change follows the sensors under their timestamp, it counts as made after that row.

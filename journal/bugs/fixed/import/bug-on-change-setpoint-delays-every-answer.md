# A setpoint that is sent on change delays the answers

Case: `on-change-setpoint-delays-every-answer`. **Found by** a tester of the fix for [on-change-setpoint-breaks-ramp](../supervisor/bug-on-change-setpoint-breaks-ramp.md), whose cost it is.

**Symptom.** A long feed sends a held setpoint with a ramp only on change, under the sensors' timestamp. Each row without a change is answered when a later time arrives.

**Cause.** The ramp starts from the setpoint in force, whose line may follow the sensors. Up to the last sensor, a step with a change and one without have the same
lines. If the change exceeds twice the ramp, no setpoint is valid for both, so no rule on the lines alone answers at once and keeps the ramp.

**Attempts.** Waiting only if the latest change followed the sensors answers feeds that send the setpoint first. But the tags of a timestamp may come in any
order, and the ramp then started from 80 instead of 90 in `a_ramped_setpoint_that_preceded_the_sensors_may_follow_them_at_its_next_change`.
A timeout on the system clock was not built, since any line that is delayed beyond it breaks the ramp in the same way.

Sending the setpoint in every step, or under the time of its change, avoids the delay.

**Test.** `a_row_without_a_change_of_the_ramped_setpoint_is_answered_at_once`, an expected failure.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A feed that sends its changes first declares `is_sent_first`. `a_row_without_a_change_of_the_ramped_setpoint_is_answered_at_once` passes with it.

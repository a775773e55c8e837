# A held live feed without its meter got no answer

Case: `held-feed-without-meter-gets-no-answer`. **Found by** a tester of the fix for [late-setpoint-opens-row](bug-late-setpoint-opens-row.md), which caused it.

**Symptom.** The sensors of a long feed were held, and the meter, which only the reward reads, was neither held nor sent. None of 11 steps had a row.

**Cause.** Every required sensor that is not held gave the rows their times, although a live feed may omit one that no decision needs. The same mistake
predates that fix where the setpoint is held too, or is not sent: the rows then depended on the meter or the reward alone.

**Fix.** Among the required columns that are not held, the first of these gives the times: a needed sensor, another sensor that reported within the last step, the
setpoint, the reward. If no decision needs any of them, and the feed continues for a step after they were due, the rows are at the multiples of the step.

**Rejected.** Counting only needed sensors makes a late setpoint a second row beside the meter's, and leaves the older case without answers.

**Test.** `a_held_feed_is_answered_without_the_columns_that_only_training_needs`.

**Cost.** The first step without these columns has no row if held values change within it. A step with only a meter's line, beside a needed sensor that is
not held, gets no answer instead of a declined one.

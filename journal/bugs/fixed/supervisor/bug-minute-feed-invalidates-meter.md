# A one-minute feed with a meter that is read once a step had no reward

Case: `minute-feed-invalidates-meter`. **Found by** a tester of the plant's side.

**Symptom.** A trial declined 2,476 of 2,476 steps with "the reward is unknown", depending on the minute in which the meter was read.

**Cause.** A meter that usually increases in every step is suspect once a reading has lasted a step. That duration was rounded, so three minutes of five sufficed.

**Fix.** The reading is suspect from the row that is nearest to a whole step after it.

**Test.** `a_meter_that_is_read_once_a_step_gives_a_reward_in_each_row_of_a_faster_feed`.

**Cost.** None known.

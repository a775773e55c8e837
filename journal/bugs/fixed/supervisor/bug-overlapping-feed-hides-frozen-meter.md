# A feed that repeats the last hour hid a frozen meter

**Found by** a tester of the site's tools. 0.2.0 did not detect this meter with any feed.

**Symptom.** In each step, a feed sent its last 6 or 12 rows. After the meter froze, all 1,000 steps got advice. With each row sent once, 997 were declined.

**Cause.** Rows from before the reader's retention reached `FrozenDetector::push_row` again. Each step back to an earlier reading counted as a decrease, so the column never passed for a meter.

**Fix.** The step back is no change of the reading. A change in a row that is under 72 steps older than the newest stays out of the sensor's statistics.

**Failed attempt.** With only the first rule, the repetitions of an hourly meter's first increase made its timeout known too early, and four steps were declined.

**Test.** `a_feed_that_repeats_earlier_rows_has_the_same_frozen_steps`.

**Cost.** After the clock is set back by under 72 steps, the statistics pause for that time. The checks continue.

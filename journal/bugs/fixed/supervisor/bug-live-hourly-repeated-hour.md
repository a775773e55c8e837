# Hourly live rows confused the repeated autumn hour

Case: `live-hourly-repeated-hour`. **Found by** a tester of release 0.2.0.

**Symptom.** With local timestamps, `advise --live` gave the second 02:00 the first one's UTC time. The false gap declined 24
hours for a task with `lag(outdoor, 24)`; 25 of 96 rows differed from the replay.

**Cause.** The later occurrence was chosen only if the earlier one was strictly before the last row. With hourly rows they are equal.
Wide and long layouts each had a copy of that rule.

**Fix.** `RepeatedTimeResolver` decides for both, before rows are assembled. It also takes the later occurrence if that continues the
feed's interval, for each tag of a long layout by itself. Accepting any equal time would have moved a repeated line of a faster feed
by an hour.

**Test.** `a_live_feed_tells_the_two_autumn_hours_apart`, `a_repeated_line_stays_in_the_first_autumn_hour`.

**Cost.** None. A stream that starts within the second occurrence [needs the system clock](../import/bug-stream-starts-in-second-autumn-hour.md).

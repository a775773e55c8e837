# A stream that started in the second autumn hour was dated an hour early

**Found by** the developer of the [resolver](../supervisor/bug-live-hourly-repeated-hour.md).

**Symptom.** After a restart during the second 02:00, local times were taken for the first occurrence until 03:00.

**Cause.** No earlier line tells the two apart.

**Fix.** A series' first line has the second time if that is within 3 minutes of the system clock.

**Test.** `a_first_line_has_the_second_time_only_if_that_is_the_current_time`.

**Cost.** Piped history that starts exactly an hour ago in that night is dated an hour late. A first line that is over 3 minutes old stays early.

**A feed that starts later** stayed early until 03:00. Now, while all its lines are ambiguous, the first one that arrives in real time takes the second occurrence if that
is not in the future (`a_feed_that_starts_in_the_second_hour_is_corrected_once_it_runs_in_real_time`). The lines before it stay early, since history from the first hour
looks the same. A feed with a delay of one to two hours that starts in the first hour is dated an hour late until that hour ends.

A first line that is 15 minutes late equals the first line of 75 minutes of history, and arrives at the same time. It is answered before the next is read, so only a UTC offset can settle it.

**Former expected failure.** `a_delayed_feed_that_starts_in_the_second_hour_is_dated_in_it`.

**Closed** by [the resampler](../../../decisions/import/resampler.md). Such a feed is declined until the repeated hours end. `a_feed_that_starts_or_resumes_in_the_autumn_hours_is_declined_until_they_end` shows it.

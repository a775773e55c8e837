# Overlapping queries of a one-minute feed disabled the loss supervisor

**Found by** a tester of the site's tools. The stalled trial was a regression against 0.2.0.

**Symptom.** Each minute, a feed sent its last 15 rows to a task with a step of 300 s. Advice that cost 50% more was `ok` in all 5,760 minutes.
A trial declined 3,818 of them with "the reward is unknown".

**Cause.** Only a step's first row had a fingerprint, so a repetition of its other rows passed for a corrected clock. A recognized repetition still rewound
`CurrentStep`. The supervisor's steps were thus never consecutive, and it measured no reward. A repeated violation was also charged again.

**Fix.** `ReceivedRows` keeps the time and the values of a series' last 1,440 rows in memory. A row that matches one, apart from unknown values, is answered,
but moves neither the clock nor the step, and is not observed. It is no evidence either of whether the plant follows the advice.

**Rejected on paper.** A hash of each row differs when a long query's first rows have no lags.

**Test.** `overlapping_queries_change_no_decision_of_their_newest_rows`.

**Cost.** A copy of the observations of 1,440 rows for each series. An earlier row is answered with the current step's dither and ramp.

## Longer queries and revised readings

**Symptom.** These still counted as a corrected clock. The supervisor missed a loss of 50% when each step resent 1,500 rows, or 15 rows with a revision of those older than five minutes.
One revised row in each step stalled a trial with "the reward is unknown".

**Fix.** The first such row cannot be told from a corrected clock, so the supervisor follows it as before, and `RewindTracker` keeps the series' earlier state. That state returns with the next new row
if the feed has repeated its newest row, has skipped most of the times between, or has gone back into the same period as the last time. The fallbacks of both states stay, and [the larger spending](../supervisor/bug-future-row-resets-supervisor.md).

**Rejected on paper.** The speed of the rows against the system clock would forget the spending after a real correction in any feed that is faster than real time. Restoring the state
as soon as a known row arrives would blind the supervisor if each query ends with a row that is dated in the future.

**Tests.** `a_loss_is_detected_in_a_feed_that_resends_1500_rows`, `a_loss_is_detected_in_a_feed_that_resends_revised_readings`, `long_or_revised_queries_change_neither_a_new_decision_nor_the_supervisor`,
`queries_that_revise_every_row_charge_a_violation_once` and, for a real correction, `the_steps_after_a_setback_of_the_clock_still_count_when_it_has_caught_up`.

**Cost.** A copy of the series' state and one save for each such query. The first query that revises all of its rows still moves the trust region twice, as does one during which the process ends.
A violation that only a revised or late row shows starts a fallback, but may not be charged.

## Revised readings and long windows (open)

**Found by** the tester of that fix. It predates the fix.

**Symptom.** A task has `mean(load, 72)`. A query with two revised rows, in each step or each hour, stopped all advice with "needs 71 earlier steps". Queries of 100 rows did not.

**Cause.** `RowReader` starts its lags anew at other readings for an earlier time, and only the supervisor is restored. No fix was attempted.

**Former expected failure.** `a_short_query_with_revised_readings_keeps_a_long_window`.

**Closed** by [the resampler](../../../decisions/import/resampler.md). A revised reading replaces its sample, and keeps the lags. `a_short_query_with_revised_readings_keeps_a_long_window` passes.

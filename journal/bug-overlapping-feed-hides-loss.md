# Overlapping queries of a one-minute feed disabled the loss supervisor (partly open)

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

**Still open.** A longer query, or a row whose readings the historian has revised, counts as a corrected clock. The supervisor missed a loss of 50% when each step
resent 1,500 rows, or 15 rows with a revision of those older than five minutes. It detected the loss when the newest rows were revised too, or only one row per step. No fix was attempted.

**Expected failures.** `a_loss_is_detected_in_a_feed_that_resends_1500_rows` and `a_loss_is_detected_in_a_feed_that_resends_revised_readings`.
Their control, `a_loss_is_detected_in_a_feed_that_resends_1440_rows`, passes.

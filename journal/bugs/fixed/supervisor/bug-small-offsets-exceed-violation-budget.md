# A trial's violations exceeded the budget if small offsets caused them

**Found by** the tester of the live feed's fixes, as a variant of `hourly-timer-underspends-violation-budget`. 7b0d684 has it too.

**Symptom.** A test plant violates a constraint from the third consecutive advised step, whatever the offset. In a trial of 21 days with hourly batches of rows, it
violated for 31.7 hours against a budget of 7. The in-process plant violated for 93 hours, and for 26 with one row at a time. Without a trial it was up to 720 hours in 60 days.

**Cause.** A violation was charged in proportion to the offset, up to `RESPONSIBLE_OFFSET`, and each violation shrinks the offsets. A batch also delays the fallback.

**Fix.** Each bound keeps a second sum, and the larger one is spent. It counts a violation under advice in full, and subtracts each one under the settled own controller, weighted by
the ratio of the two kinds of steps (`Exposure`). It only pauses advice, and changes neither the buffer nor the growth. The test plants now violate for 8 to 11 hours in 60 days.

| Other design | Result |
|---|---|
| Charge only after a significant difference between the trial's blocks | On paper: the budget is spent within three of the policy's blocks |
| Count the half block after advice in full, also for an action with a barrier | A trial whose own controller violates for 3 hours a week was paused for 42% of the time instead of 0% |
| Let a barrier excuse every step after a fallback begins | 76 hours in 40 days with hourly batches, whose advice stays in force |

**Tests.** `a_trial_whose_rows_arrive_in_hourly_batches_keeps_the_violation_budget`, `violations_under_any_offset_keep_the_budget_with_and_without_a_trial` and
`advice_continues_at_a_plant_whose_own_controller_violates_as_often`.

**Cost.** The year benchmark's savings and violations stayed the same to 0.01 points, with and without a trial, on field, independent and alliance
(`--seeds 201 --days 150 --night-interval 75 --rounds 6`, with the same nights, one run each). With `--faults pump-loss --fault-day 10`, the cost went from -2.52 to -2.51% on field and from -0.78 to -0.81% on
independent, and the worst rise in violations from 0.17 to 0.08 points on field; it stayed 0.54 on independent. One more plant of 12 was over a bound on each.

A followed trial whose own controller violates was paused at most one point more often than before. If the offsets are near 0 or the advice is ignored, violations that the log
lacks now pause advice until the own controller repeats them: for 8 to 21% of the time with 30 minutes a day, and up to 41% with 3 hours a week or 4 hours a fortnight. That was 0% before.
A [piped history](bug-piped-history-spends-budgets.md) counts as ignored advice.

**Still open.** Where both the advice and the own controller cause violations, the refunds are too large, and the budget of 7 hours fails. The fix's tester measured the hours that advice added:

| The own controller's violations | With the fix | Before |
|---|---|---|
| At random, 20 days, 6 runs | 10 to 20 | 19 to 26 |
| Daily, in a trial, 30 days | 20 | 34 |
| Daily, under an adopted policy, 30 days | 26.1 | 23.5 |

With 30 minutes a day from the own controller, advice adds 42 hours in 30 days at the in-process plant, and a first version of the fix let it add up to 84 in 60 days. No further fix was attempted.

**Expected failure.** `advice_keeps_the_violation_budget_if_the_own_controller_violates_too`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. All refunds and `Exposure` are deleted. Test:
`advice_keeps_the_violation_budget_if_the_own_controller_violates_too`. A plant whose own controller violates more often than its log shows must now declare that rate.

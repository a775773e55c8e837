# Gaps on a daily schedule spend the violation budget

Case: `scheduled-gaps-spend-violation-budget`. **Found by** a tester of the fixes for [bad-quality-on-overrange](bug-bad-quality-on-overrange.md).

**Symptom.** With an adopted policy and no trial, a constraint's sensor that is missing at 02:00, 03:15 and 14:00 spends 98% of the budget in 60 days without a violation.
The supervisor then reduces the policy's offsets, and [pauses it](bug-small-offsets-exceed-violation-budget.md) for 11% of 180 days, which costs savings and endangers no constraint. A trial's control blocks prevent it.

**Cause.** Each gap starts a fallback, so the times of the own controller are a function of the gaps, and `GapDependence` treats them as independent. Its two confirmations
also start at gaps, and both can fall into a schedule's pauses.

**Why it is open.** Three versions, with no, one and two confirmations, each failed on another schedule. No deterministic rule on the gaps alone holds for all: record the gaps of a
sensor that fails only under advice, and replay them as a schedule. The rule sees the same input, and must charge the first but not the second. A fix has to hand
control to the own controller at random times, and take its evidence only from those draws. That costs advised steps and detection time, and was not attempted.

**Test.** `scheduled_gaps_with_two_pauses_per_day_spend_no_budget`, an expected failure.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. Gaps no longer touch the violation budget. Their own allowance follows the rate in the log, or
`supervisor.unreadable_percent`, which the pause names. Tests: `gaps_and_stops_at_the_logged_rate_pause_no_advice`, `gaps_at_the_declared_rate_pause_no_advice`.

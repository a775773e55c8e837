# Gaps on a daily schedule spend the violation budget (open)

**Known issue (wrong rows or no advice).** Outside a trial, a constraint's sensor that goes missing on a daily schedule can spend
the violation budget, which reduces the policy's offsets and pauses advice at times.

Case: `scheduled-gaps-spend-violation-budget`. **Found by** a tester of the fixes for [bad-quality-on-overrange](bug-bad-quality-on-overrange.md).

**Symptom.** With an adopted policy and no trial, a constraint's sensor that is missing at 02:00, 03:15 and 14:00 spends 98% of the budget in 60 days without a violation.
The supervisor then reduces the policy's offsets, and [pauses it](bug-small-offsets-exceed-violation-budget.md) for 11% of 180 days, which costs savings and endangers no constraint. A trial's control blocks prevent it.

**Cause.** Each gap starts a fallback, so the times of the own controller are a function of the gaps, and `GapDependence` treats them as independent. Its two confirmations
also start at gaps, and both can fall into a schedule's pauses.

**Why it is open.** Three versions, with no, one and two confirmations, each failed on another schedule. No deterministic rule on the gaps alone holds for all: record the gaps of a
sensor that fails only under advice, and replay them as a schedule. The rule sees the same input, and must charge the first but not the second. A fix has to hand
control to the own controller at random times, and take its evidence only from those draws. That costs advised steps and detection time, and was not attempted.

**Test.** `scheduled_gaps_with_two_pauses_per_day_spend_no_budget`, an expected failure.

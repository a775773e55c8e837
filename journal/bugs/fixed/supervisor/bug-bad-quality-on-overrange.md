# A violation cost nothing if its sensor reported `Bad`

Cases: `bad-on-overrange-not-charged`, `periodic-gap-spends-violation-budget`, `daytime-gaps-spend-violation-budget`. **Found by** testers of the unreleased 0.3.0.

**Symptom.** Advice drove a constraint beyond its sensor's range, and the sensor reported a bad quality. Each time the fallback ended,
the violation recurred, and no budget was spent.

**Cause.** Since [blank readings spent the budget](bug-missing-reading-spends-violation-budget.md), a missing reading counted only
after a measured violation.

**Fix.** A sensor's failure is independent of who controls the plant. Each gap that starts under advice adds the logarithm of how unlikely
that was, given the steps under each controller since the previous gap. A gap that starts under the own controller resets the sum. From odds of
a million to one, which takes about seven cycles of fallback and violation, the own controller acts for 48 steps after each of two gaps. If no gap starts
then, later ones are charged like readings beyond the range.

The first version had no such confirmation. A sensor that failed every 24 steps always did so after its own fallback, and was charged: the offset
fell from -6.5 K to -0.1 K for good. The second confirmed once, which sooner or later fell into the nightly pause of such a schedule
(`scheduled_gaps_that_pause_at_night_spend_no_budget`).

**Tests.** `a_reading_that_goes_missing_only_under_advice_spends_the_budget`, and
`readings_that_go_missing_at_random_or_on_a_schedule_spend_no_budget` for the opposite error. The first required 5% of the budget, and got 4.3% after
the confirmation was added, because the charge falls with the offset. It now requires a charge, and that the offset falls below a quarter.

**Cost.** A violation that recurs only after more than 35 advised steps stays free outside a trial. A sensor that fails every 14 to 45 steps costs a longer fallback now and then.

**Still open.** A reading that goes missing after every 60 advised steps caused 120 fallbacks in 30 days, and spent no budget. The expected failure is
`a_reading_that_goes_missing_after_hours_of_advice_spends_the_budget`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. Every unreadable constraint under advice now spends its own allowance, and `GapDependence` is deleted.
Test: `a_constraint_that_is_unreadable_only_under_advice_stays_within_an_allowance`. Gaps below that allowance, 0.5% of the time, are charged and never pause advice.

# A violation beyond the sensor's range cost nothing

Cases: `out-of-range-violation-not-charged`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** 55 hours of violation in 30 days, against a budget of 7.

**Cause.** The constraint was NaN, which is no negative distance. Between steps, `control` took such a value for a failed read.

**Fix.** An unreadable constraint counts as a violation if it follows one, or recurs within a day of advice, for at most 12 steps,
and unless a disturbance is unreadable too. A first attempt with a window of 12 advised steps left 11.9 hours, because the
violations become sporadic once the trust region shrinks. Between steps, an out-of-range value starts the fallback.

**Test.** `an_unreadable_constraint_that_recurs_under_advice_spends_the_budget`, `repeated_outages_of_the_feed_spend_no_budget`,
`an_isolated_sensor_failure_spends_no_budget`, `test_a_value_beyond_the_sensors_range_between_steps_starts_the_fallback`.

**Cost.** Blank and bad readings are handled as `bug-missing-reading-spends-violation-budget.md` says. An isolated unreadable violation is still free, and so is one that
`control` sees only between steps and only as a bad quality.

**Still open.** Such rare violations share their cause and the expected failure `a_reading_that_goes_missing_after_hours_of_advice_spends_the_budget`
with [bad qualities](bug-bad-quality-on-overrange.md).

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. Each reading beyond the range on a bounded side is now a violation, and each blank or bad one spends its own
allowance. Tests: `a_constraint_that_is_unreadable_only_under_advice_stays_within_an_allowance`, `a_failed_sensor_spends_no_violation_budget_and_at_most_an_hour_of_its_own`.

# An irregular feed with summed rewards hid a loss

Case: `irregular-summed-feed-hides-loss`. **Found by** a tester of the fix of [partial-reward-sum-hides-loss](bug-partial-reward-sum-hides-loss.md).

**How it showed.** With a row at each step and three at random times, all 4,032 steps got advice that cost 20% more. With even intervals, 550 did.

**Cause.** Any interval over 1.5 times the median counted as a missing row, so the steps were unmetered. So was a step whose first row had no row
exactly one step before it. Conversely, after four missing rows of five, the fifth stood for the step.

**Fix.** As in import, a row is missing only if the feed's intervals are regular. Without a row one step earlier, the sum takes the matching part of the
first amount.

**Tests.** `a_summed_reward_covers_one_step_in_any_layout_and_at_any_intervals`, `the_last_summand_before_a_step_does_not_replace_the_missing_ones`.

**Cost.** A lost row of an irregular feed cannot be detected. The first step after a restart is unmetered, unless the feed repeats its rows.

**What remained.** Without regular intervals, a lost row lowers the step's cost. The expected failure was
`a_live_sum_with_a_missing_summand_is_unknown_in_an_irregular_feed`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A live sum of unevenly spaced amounts is unknown, unless they are at most the declared `interval_seconds` apart. `a_live_sum_with_a_missing_summand_is_unknown_in_an_irregular_feed` passes.

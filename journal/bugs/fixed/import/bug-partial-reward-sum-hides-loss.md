# A partial sum of rewards hid a loss

Cases: `partial-reward-sum-hides-loss`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** With summed one-minute rewards and 2% blanks, the policy kept acting at a loss of 7.3%.

**Cause.** An unknown sum was replaced by the last minute's reward, and a step with missing rows was summed.

**Fix.** A live sum with a blank or a missing row is unknown, and a summand never stands for the step.

**Test.** `a_live_sum_with_a_missing_summand_is_unknown`.

**Cost.** Such steps are unmetered, also if the missing reward was an [omitted zero](../supervisor/bug-zero-omitting-feed-hides-loss.md).

**With held values,** the gap was detected too, but `prorate_sum` gave the same result for it as for rewards that cannot be split, and the caller then summed the rewards that it had. Now the sum is
unknown if a regular feed has missed a reward, as in import. Tests: `a_live_sum_with_a_missing_summand_is_unknown_in_a_held_feed` and `a_held_feed_loses_only_the_sums_that_lack_a_summand`.

**What remained.** Without regular intervals, a lost row lowers the step's cost. The expected failure was
`a_live_sum_with_a_missing_summand_is_unknown_in_an_irregular_feed`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A live sum of unevenly spaced amounts is unknown, unless they are at most the declared `interval_seconds` apart. `a_live_sum_with_a_missing_summand_is_unknown_in_an_irregular_feed` passes.

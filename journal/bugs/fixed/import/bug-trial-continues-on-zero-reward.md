# A trial continued while its cost's tag had failed to 0

Case: `trial-continues-on-zero-reward`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** With a reward of exactly 0 for eight days, 732 steps got setpoints after the first day, the offset grew from 4.1 to 10.6 K,
and the yearly budget gained 17.5 hours of cost.

**Cause.** Live rows excused any run of 0, and had no rule for outages. The supervisor paused for a day, and then learned the gain as its bias.

**Fix.** A live row marks an unusual 0 in the reward or its input, with import's thresholds, or after 12 steps. The supervisor takes such a step for unmetered if
its cost is also over 30% below the reference. Import's rule alone was rejected: a stream cannot know that a boiler which has just stopped will
be off for a fifth of the log, and the trial would pause for as long. The reference alone would not see a failed input beside other costs.

**Tests.** `only_an_unusual_zero_in_the_reward_is_suspect`, `a_trial_pauses_and_books_no_saving_while_its_reward_has_failed_to_zero`.

**Cost.** A real cost of 0 at a running plant pauses a trial until such zeros have been frequent. A failed input that is under 30% of the cost passes for a lower price.

**What remained.** With a failed input of 20% of the cost, 1,489 steps got setpoints in the week after the first day, and none with one of 60%. The
expected failure is `a_trial_pauses_while_a_small_input_of_its_reward_has_failed_to_zero`.
A lower threshold was considered and not built: a policy's real saving reaches 25% of the template's cost, so a peak boiler that stops for the summer would pause its trial.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). The reader makes a reward unknown while a cost's input reads 0 without resting, whatever its share. `a_zero_in_the_reward_is_unknown_unless_the_cost_may_rest` and `a_trial_pauses_while_its_reward_has_failed_to_zero` show it.

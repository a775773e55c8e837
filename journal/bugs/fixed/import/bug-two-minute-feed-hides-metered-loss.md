# A meter in a feed whose interval does not divide the step was never measured

**Found by** a tester of the site's tools.

**Symptom.** With a reward from a cumulative meter, a step of 300 s and a live row every 120 s, advice that cost 50% more was `ok` for four days.
A trial declined every row after its first hour with "the reward is unknown". So did intervals of 61, 90, 240 and 305 s.

**Cause.** The reward needed a row within 1% of one step earlier, while the supervisor accepts such rows as consecutive steps.

**Fix.** Without such a row, the reward's meters are interpolated at the step's start, if each of them has increased in the last 12 rows and throughout the step.
With a meter that is updated each second or minute, trials then ran at all of those intervals, and the loss spent the budget with the former.
Of 80 combinations of interval, meter and loss, none that was free of false alarms got one.

**What remained.** A meter that is updated less often than the feed, or one of several that rests, gives no reward in such a feed. Interpolation would count some updates twice
and others not at all, which looks like a loss. A fix needs the supervisor to sum the costs between its own rows, and to weigh its steps by their duration.

**Tests.** `a_live_feed_whose_interval_does_not_divide_the_step_has_rewards`. `such_a_feed_has_rewards_from_a_meter_that_is_updated_once_in_a_step` is expected to fail.

**Cost.** The reward's other inputs are those of the last row before the step's start.

**Closed** by [the resampler](../../../decisions/import/resampler.md). Counters are differenced between the steps' actual starts. `a_live_feed_whose_interval_does_not_divide_the_step_has_the_whole_cost` shows it.

# Prorating rows within a step lost rewards, and hid a loss

Case: `prorated-sub-step-rows-hide-loss`. **Found by** a tester of the fix for [held-long-feed-sums-uneven-steps](bug-held-long-feed-sums-uneven-steps.md), which caused it.

**Symptom.** A long feed had rows every 60 s, a held setpoint, and a summed meter stamped 5 s before or after them. Six days at 110% of the reference cost spent no loss budget.

**Cause.** The assembler prorated a row's rewards to the time since the previous row, while the history reads them as covering the time since the previous reward.
A row with two rewards kept one, and a row with none got nothing.

**Fix.** Rows keep their whole rewards. The assembler, which knows the rewards' own times, prorates once over the step and passes that sum to the history.
It includes a reward that arrives just after its row was returned.

**Failed attempt.** Prorating each row to the time since the latest row with a reward read 3.6% high with rows every 150 s and a jitter of 10 s, probably because
the history takes a row without a reward for a gap.

**Test.** `rows_within_a_step_lose_no_summed_rewards_beside_a_held_setpoint`.

**Cost.** None known.

# A held long feed summed rewards over uneven steps

**Found by** a tester of the unreleased 0.3.0.

**How it showed.** With a long layout, `format.hold_seconds`, `reward_aggregation = "sum"` and a reward every 120 s in steps of 300 s, the tester's supervisor read the
cost 18% low. At a constant cost of 300 per step, the rows' rewards alternated between 240 and 360. How that became a bias in the supervisor was not traced.

**Cause.** With held values, the assembler added the whole rewards between two rows, and the history those of a step's rows. Neither split the one that spans
a step's boundary, as `Summands` does without held values.

**Fix.** Both use `Summands::prorate_sum`, and each step reads 300. Rewards whose median interval exceeds the step stay whole, as in import, on which the supervisor's
reference is fitted.

**Rejected.** Deciding by the latest interval extends the short intervals of a jittering feed and leaves the long ones whole, which overstates the cost.

**Tests.** `a_held_long_feed_sums_rewards_whose_interval_does_not_divide_the_step`, `summed_rewards_at_their_own_times_cover_one_step_beside_a_held_setpoint`,
`jitter_does_not_bias_the_summed_reward_of_a_held_feed`.

**Cost.** The summed period ends at the newest reward, up to one interval before the row. Import still adds whole rewards, so at such intervals its steps
agree with live ones in the mean, and not one by one.

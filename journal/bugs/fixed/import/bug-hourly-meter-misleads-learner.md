# A plant whose fuel meter is read hourly gets no policy, and can be flagged as reversed

Found by the tester of the site's programs.

**Symptom.** With the district-heating template, honest plants whose meter is read hourly or every 15 minutes, or is coarse, rarely adopted the
policy, and some were flagged as `reversed_effect`. A flag also prevents a trial. A truly reversed hourly meter was not flagged.

**Cause.** Eleven steps of each hour get a reward without fuel, and the twelfth has all of it. The learner and the site's estimate took that for
noise, which is many times a setpoint's effect.

**Fix.** Import marks the rows in which such a meter is updated, and leaves the rewards as they are. The learner and the site model replace the
rewards of their samples by the mean between updates, so sums over these intervals stay the same. Intervals are merged to an hour or 12 steps.
The [supervisor](../supervisor/bug-stepwise-meter-hides-loss.md) and `savings` still read the logged rewards, and a frozen meter is dropped before.
Nothing is marked if the meter changes in every step, if the burner runs for several steps between rests, if the meter hardly affects the reward, or
if an action causes the increases.

Five fleets of three plants with 20,000 rows, on seeds that were not used for tuning. A step takes about 0.9 MWh.

| Meter | Adopted before | After | Honest plants flagged before | After |
|---|---|---|---|---|
| Hourly | 3 of 15 | 15 | 2 | 0 |
| Every 15 minutes | 0 of 15 | 15 | 0 | 0 |
| Resolution of 2 MWh | 0 of 15 | 15 | 1 | 0 |
| Hourly, one plant's reversed | 1 of 10 honest plants | 10 | 2 | 0 |

The reversed plant was flagged in none of the five fleets before, and in all now. With a resolution of 5 MWh, 9 of 9 plants adopt. In one tuning fleet,
the estimated gains were 11.9%, 14.5% and 12.3% with hourly readings, and 12.0%, 14.9% and 12.6% with a reading in every step.

**Other attempts.** Without merged intervals, periodic meters did as well, but 0 of 6 plants with a resolution of 2 MWh adopted. Interpolating the
meter in the CSV files also made 15 of 15 hourly plants adopt, but in import it would hide the meter from the supervisor. The supervisor's test for
stepwise rewards was not used, since it also holds for any reward near 0, where averaging would blur an action's effect.

**Regressions (four-hourly-meter-hides-loss, rare-counter-averages-whole-reward).** A tester of the fix saw plants with a reading every 2 to 8 hours adopt a
policy whose loss the supervisor cannot meter (10 to 22% in 28 days), and a daily pump meter blur the whole reward. Only intervals of at most an hour now mark
a meter, so such plants behave as before the fix. The next tester saw the same loss (8 to 20%) with hourly readings that jitter by 60 s
(`hourly-meter-jitter-hides-loss`), so at most 0.2% of the intervals may be longer. `other_meters_keep_their_rewards` shows both. The supervisor now
[measures between updates](../supervisor/bug-irregular-meter-hides-loss.md), so it no longer needs that limit. The limit remains, since that test asserts it for jitter.

That limit also prevents a hidden loss of 13% with a resolution of 2 MWh at spring load. It costs adoptions (`rare-long-interval-stops-adoption`): 1 of 9 plants with that meter
adopted, and 2 of 9 whose hourly meter misses 0.5% of its readings.

**Cost.** At such a plant, every term of the reward is averaged, a penalty for moving a setpoint too. A log's sample changes, so a run in progress
repeats that site's preprocessing.

**What remained.** A coarse meter that advances in most steps is not averaged: with a resolution of 1 MWh, 0 of 9 plants adopted, and none was flagged. Its updates
look like those of a burner that rarely rests. A meter that the reward reads only through `lag` or a derived input is not recognized either, nor one that
is stepwise in less than a quarter of the log or is ever more than rarely an hour old.

**Tests.** `test_plants_with_hourly_meters_adopt_the_policy_and_are_not_flagged` and `crates/import/tests/import/meter_updates.rs`.
**Former expected failure.** `averaging_reduces_the_rounding_error_of_a_coarse_meter_that_advances_in_most_steps` and `averaging_restores_the_rewards_of_an_hourly_meter_with_jitter`.

**Closed** by [the resampler](../../../decisions/import/resampler.md). Import interpolates a slow or coarse counter between its updates. `interpolation_restores_the_rewards_of_an_hourly_meter_with_jitter` and `interpolation_reduces_the_rounding_error_of_a_coarse_meter_and_keeps_the_sum` show it.

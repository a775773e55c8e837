# A trial moves faster and further than the tests of 0.2.0 allowed (open)

**Known issue (harm to a plant).** A trial can move a setpoint well beyond its amplitude on the first day. It finds a limit
that only the reward shows again in each operating condition, and causes a shortfall each time.

**Earlier measurements.** It finds a limit that only the reward shows again in each operating condition: a test plant's shortfall is about 100, where the tests of 0.2.0 allowed 30.

**Found by** the [second reader](../../measurements/second-reading.md) of the changed tests. A developer ran the old limits.

**Symptom.** The shortfall was 196 before [the smoother](../../decisions/supervisor/loss-smoother.md), as in the tables below. On the test plant, with an amplitude of 1 K:

| Figure | Limit in 0.2.0 | Under the lowest supply | Under the old tests' policy, 110 degC |
|---|---|---|---|
| Largest deviation on the first day, K | 1.2 | 2.11 | 1.00 |
| Shortfall beyond a limit that only the reward shows, in K times steps over 40 days | 30 | 196, and at most 1.0 K at a time | 0, but the plant [saves nothing](bug-trial-needs-a-night.md) |

Under the lowest supply, the 40 days still save 3,600 after the shortfall's cost of 587.

**Cause.** The [supervisor](../../decisions/supervisor/supervisor.md) follows the shared policy within a region whose `INITIAL_RADIUS` is two amplitudes. That region has a radius for each
operating condition, so it finds the same limit again in each. The trial of 0.2.0 learned the limit as a constraint.

A shortfall of this size rarely reaches the alarm. Its warning shrinks the radius a little and sets no threshold, so the radius grows back at the full rate.

**Failed attempts.** Three prototypes met an old limit, and none was kept. Costs are in percent, from replays of the [year benchmark](../../measurements/year-benchmark.md) with 12 plants, seed 1 and
6 rounds a night. Each is one run.

| First day | Deviation, K | 84 days: field / alliance / independent | Why it was dropped |
|---|---|---|---|
| Unchanged | 2.11 | -3.81 / -3.02 / -6.37 | |
| An initial radius of one amplitude | 1.02 | -3.80 / -2.98 / -6.39 | The dither is at most a quarter of the region's width, so it starts at half its amplitude. Two tests of the supervisor fail. The effect on the next night was not measured |
| No offset for 24 hours, only the dither | 1.00 | -3.72 / -3.01 / -6.33 | It saves less and only postpones the same deviation. No fleet's worst fortnight or violations improved |

Under both, `a_constraint_that_responds_within_days_is_never_violated` has no violation any more, although neither addresses its cause.

For the shortfall, a loss warning with a severity over 0.25 made the recent offset a limit in all operating conditions.

| The limit | Shortfall | Saving | Result |
|---|---|---|---|
| None | 196 | 3,600 | |
| Lasts, and rises by 0 or 0.05 amplitudes a day | 11 | 3,855 or 4,057 | At 0.1 a day, a price rise of 20% is taken for a limit, and the tests of a new price and a soft sensor fail |
| Only stops the radii's growth | 23 to 66 | 3,960 to 4,096 | The one setting under 30 fails one of those two tests |
| Lasts a day, and eight times as long at each recurrence, up to 30 days | 28 | 3,803 | Both tests pass. Over a year, field goes from -6.13 to -5.93 and alliance from -4.78 to -4.65 |

In the last row, four of 24 plants save 0.4 to 1.6 points less, and they are all stale plants, which have the most to save. One plant's worst fortnight improves, from 2.7 to 0.2.

**Tests.** `a_plant_without_variation_approaches_its_constraint_and_measures_the_saving` requires 1.2 again under the old policy. The expected failures are
`the_first_day_stays_near_the_amplitude_under_the_minimum_policy` and `a_cliff_that_only_the_reward_shows_causes_a_shortfall_under_30`.

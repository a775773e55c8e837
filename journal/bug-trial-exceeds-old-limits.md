# A trial moves faster and further than the tests of 0.2.0 allowed (open)

**Found by** the [second reader](second-reading.md) of the changed tests. A developer ran the old limits.

**Symptom.** On the test plant, with an amplitude of 1 K:

| Figure | Limit in 0.2.0 | Under the lowest supply | Under the old tests' policy, 110 degC |
|---|---|---|---|
| Largest deviation on the first day, K | 1.2 | 2.11 | 1.00 |
| Shortfall beyond a limit that only the reward shows, in K times steps over 40 days | 30 | 196, and at most 1.0 K at a time | 0, but the plant [saves nothing](bug-trial-needs-a-night.md) |

Under the lowest supply, the 40 days still save 3,600 after the shortfall's cost of 587.

**Cause.** The [supervisor](supervisor.md) follows the shared policy within a region whose `INITIAL_RADIUS` is two amplitudes. That region has a radius for each
operating condition, so it finds the same limit again in each. The trial of 0.2.0 learned the limit as a constraint.

**State.** No fix was attempted. A smaller initial radius, or a shrunk radius that also bounds the neighbouring conditions, would change every trial's
saving, and needs the year benchmark.

**Tests.** `a_plant_without_variation_approaches_its_constraint_and_measures_the_saving` requires 1.2 again under the old policy. The expected failures are
`the_first_day_stays_near_the_amplitude_under_the_minimum_policy` and `a_cliff_that_only_the_reward_shows_causes_a_shortfall_under_30`.

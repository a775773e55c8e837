# A year without declared constraints

`python -m benchmarks.year --seeds 7301 --night-interval 61 --rounds 6 --no-constraints`, with 12 plants of each workload. Nothing was tuned on that seed. dc2c047e ran the nights, and every other row replays their policies, once.
73f326aa adds [the lasting cost](../decisions/supervisor/lasting-cost.md). Cells are in percent, for alliance, field, independent and pandapipes.

| Policy and build | Cost | Worst plant | Worst 14 days | Paused for a loss |
|---|---|---|---|---|
| Learned, dc2c047e | -3.28, -9.56, -6.11, -6.60 | -0.59, -0.94, -1.46, -0.84 | 5.1, 8.2, 2.3, 5.8 | 5.8, 4.3, 4.1, 3.8 |
| Learned, 73f326aa | -3.22, -9.50, -6.11, -6.56 | -0.59, -0.96, -1.46, -0.84 | 5.1, 9.0, 2.3, 5.8 | 5.9, 4.0, 4.1, 3.6 |
| `--policy random`, dc2c047e | -0.08, -0.74, -1.64, -1.21 | 0.53, 2.19, 0.45, 0.83 | 6.5, 14.4, 5.6, 7.2 | 9.3, 24.0, 16.7, 19.9 |
| `--policy random`, 73f326aa | -0.07, -0.77, -1.63, -1.23 | 0.53, 2.19, 0.46, 0.83 | 6.5, 14.4, 5.6, 7.2 | 9.3, 24.0, 17.6, 19.8 |
| `--ignore-advice`, dc2c047e | 0 | 0 | 0 | 6.2, 4.8, 6.7, 5.8 |
| `--ignore-advice`, 73f326aa | 0 | 0 | 0 | 6.0, 4.6, 6.7, 5.9 |

| Target | Plants of 48 that miss it under 73f326aa |
|---|---|
| No plant ends over 0.5% worse | None under the learned policy, and 7 under the random one |
| No fortnight loses over 5% | [3](../bugs/open/bug-learned-policy-exceeds-fortnight-bound.md) |
| No fortnight loses over 8% under a hostile policy | [4](../bugs/open/bug-hostile-policy-exceeds-fortnight-bound.md), all of `field` |
| A plant that ignores advice is paused for at most 5% of the time | [17](../bugs/open/bug-reference-error-pauses-harmless-advice.md). The mean is 5.8%, and the worst 46% |

The undeclared limits are not kept: violations rose by up to 21 points at a plant of `pandapipes`. The cost of returning control was not measured separately.

## Wrong guess

The first variant only deleted the constraints. On seed 1, a plant of `independent` then lost 24% over the year, and one of `field` 70% of a fortnight. The template's reward omits unmet heat, and so do the meters
of two `field` plants in three, so the logs showed savings. A task needs either the constraint or its cost in the reward. With that cost, the same fleets' worst fortnights lost 8.2% and 4.5%.

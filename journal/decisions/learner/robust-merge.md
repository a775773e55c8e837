# A merge that one site cannot set

[trust-and-constants.md](trust-and-constants.md) describes what has since replaced the exclusions and the rule for site constants.

Figures are normalized scores (0 at the best operator, 100 at the ceiling) of the shared policy without a check. Unless stated, they are
means of 2 to 6 seeds below 12, with 12 to 24 sites and 20 rounds. Differences under 5 are noise, and under 20 on `hard`. The code changed
between rows, so compare within a row. Commit b88d000 has the alternatives as `PESSIMIST_TUNE_*` variables, and acf1385 the rate penalty.

## The problem

85c7974 averaged the critics by their data, and relied on flagging every faulty site in every round. One missed wrong meter with a wide
log took most of the weight, and about one small fleet in ten ended below the best operator.

## Aggregates

A quorum q caps the weights so that no site has more than 1/q of them. A weighted median then resists fewer than q/2 sites.

| Aggregate | `standard` | `hard` | A quarter faulty, one missed | The same, none diagnosed |
|---|---|---|---|---|
| Uncapped mean (85c7974) | 49 | 23 | | |
| Median, q = 3 | 51 | -13 | | |
| Median, q = 55% of the sites | 19 | -35 | | -75 |
| Median, q = 80% | -56 | -55 | | 0 |
| q = 3, clipped to the central 30% of all votes | 44 | 5 | | -95 |
| q = 3, mean clipped at 2 deviations | 49 | 27 | 30 | |
| Median, q = 3, damped by the median deviation, distant votes shrunk (**chosen**) | 46 | 29 | 39 | |
| The same with q = 40% and clipping at 1 deviation | 38 | 19 | 37 | |
| The same with q = 80% | 8 | -22 | 3 | -24 |

**Tolerating a quarter without any diagnosis was not reached.** Near the optimum only the skilled quarter has data, and dominant faulty
sites are as many and as near. A quorum that outvotes them hands the decision to sites that cannot see the optimum, and costs a clean fleet
40 to 100 points. So the merge bounds one site, and the vote on `reversed_effect` still excludes.

The cap alone made four sites overshoot a test task (cost 8.0 against 0.3), since the distant sites that it lifts all say "further". Shrinking a
distant gradient that points away from its own log gave 1.1. The cap also costs `battery` 16 points at 12 sites (42 against 58).

## Diagnosis

Moving the vote to fixed logged states removed the misses, but flagged up to 15% of the honest sites on unlike fleets. We stored 35 fleets' behavior
critics and compared rules offline. The cells are contradiction rates.

| Rule | Lowest faulty site | Highest honest heating site |
|---|---|---|
| Any opposite sign | 0.67 | 0.66 |
| At least half the peers' magnitude | 0.57 | 0.56 |
| Also above its own dispersion (**chosen**) | 0.57 | 0.34 |

Iterated vote weights added 0.03 and were dropped. Other false flags had their own causes:

- `wrong_unit` excluded the *best* operators, whose pressure margin is a fifth of the median's. A smaller unit must now also shrink the spread within the site.
- `inconsistent_upload` compared gradients with a typical value that could be near 0. That value has a floor.
- `step_change` named 3 to 5% of the independent simulator's site-nights. Its threshold was doubled; that fleet's year was not run again.

Pendulum still has false flags, since a stabilizing controller's gradients differ in sign between operators.

## Site constants

With a dozen constants, the state distance was nearly all constants. From 18 sites on, the reference distance was the second nearest site's,
so no state had support and unrelated plants set the policy. A site with a dozen constants could also fail outright: the
eigendecomposition returned NaN for a covariance with many zero rows.

| 24 unlike alliance plants, 12 constants; own operators -69 | Shared file | With each site's size |
|---|---|---|
| Constants in the state distance | -3091 | -54 |
| Constants weighted by their rank correlation with the mean actions | -272 | -12 |
| Also support, half the weight and the start from the plant itself (**chosen**) | -55 | -8 |
| The same for plants that never vary their setpoints | -328 | -46 |

The shared file's network was trained with absence flags and exported without them. Correcting that took `field` from between -144 and -691 to about -20.
Single runs of the shared file still range from -15 to -950.

**Without constants it stays far worse than the operators** (-530 to -1200 against -70), as does the uncapped mean (-607). Sharper state weights in the support
raised the site views from -324 to -124, and left the file unchanged. A veto by the nearest site added nothing.

## Time

The dynamics model is fitted once, in three stages, and the rollouts and critic steps fell by a half and a third. `standard` scored 49 before and after, and
`district` 61 and 55. Restoring the rollouts changed nothing beyond the noise.

## Wrong guesses

- `hard` and held setpoints decline because the policy changes its actions faster than any log. A penalty on that gained nothing there, and took `battery` from 42 to -298.
- No gain beyond the noise: a longer derivative horizon, local weights by disturbances, five fitting stages, a lower required support, and other perturbations.
  Exploration noise of 0.6 instead of 0.3 gained 3 to 5 on both `district` forms and was kept.
- Ranking medians of three operators instead of single imitations should cost Hopper its gait. It gave +17% against +16%.

## Baselines

On `standard` with 60 sites, seed 0, 20 rounds and the simulator as the check:

| Method | Settings and scores |
|---|---|
| `ensemble-min` | `step_size` 0.5: -20; **2: -12**; 8: -14; 2 with `support_limit` 10: -14 |
| `ensemble-mean` | 0.15: 3; 0.5: 7; **2: 9**; 0.5 with `support_limit` 10: -7 |
| `fedavg` | 0.25, **1** and 4: -20 |
| `fedora` | `value_temperature` 2: 1; **6: 45**; 15: 42. With steps of 1.5 to 2: 14, 38 and 20 |

FEDORA is far stronger than its earlier settings showed.

## Not measured

The run with 1,000 sites did not finish in 15 minutes on a shared 8-core machine. The same logs at 120 sites scored 60.

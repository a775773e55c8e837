# Site policies, the veto and the fleet check

[own-log-policies.md](own-log-policies.md) replaced the fleet prior and the peer rules that this entry describes.

## Problem

Without a simulator, 8f6ed58 released a policy worse than today's operation in 14 of 27 nights on unlike plants. Clipping
to logged offsets was safe and saved 0.5%. A 2% saving needs moves beyond the log, and moves at plants without variation.

Figures are mean cost changes against the plants' own operators, from one run each on seeds below 100 unless stated.
Rows that name several changes were not separated. Settings that were only tried have no commit.

## Identification

| Attempt | Result |
|---|---|
| First version (359f12c): lag regression on differenced blocks | `district` estimates were up to six times the truth: heat stored in pipes and tanks counted as saving |
| Sensors' changes as regressors, weighted blocks | Median error of a -1 K probe on `district`: 0.88 points, for a true 0.1 to 0.3 |
| No differencing | 0.28. On the field form 0.72, and 0.75 with differencing. I had expected differencing to remove confounding |
| A moving sum over blocks, for dither | 0.08 |
| Feedback chosen from residuals' innovations | The hourly supply average entered the baseline. One plant ran away by 114% in a probe. Sensor noise is common to all residuals |
| Raw sensors, a direct correlation for held offsets, and empirical Bayes shrinkage | No echo. Lower bounds that hold on the field form: 13 of 20, then 19 of 22 |
| The learner's role inference | With held setpoints it called the weather controlled: worst plant +66% |
| A linear innovation test, and a refit with the fleet's vote | All roles right with dither, worst plant 0.0%. With manual steps it misses the return temperature: +14% |
| Dropping baseline inputs whose changes the action does not follow | That plant +0.9%. It also dropped a slow heating curve, until the level error was tested too |
| Counting any move of the offset as variation | A summer and a winter level passed as evidence. The action must now move too |
| Crediting a tank's mean offset | Estimates of 16% for a true 9%. Only timing counts now |

## The trust region

| Attempt | Result |
|---|---|
| Guards on every controlled sensor, with noisy responses | Standard form -3.3%. With shrinkage, no guard on stores, and 60% of the way to the median peer: -7.1% |
| Size dependence from standard deviations alone | Temperatures counted as size-dependent. Field form -3.4%, and -5.0% with the root mean square too |
| A wide reach wherever logs are dithered | Standard -10.5%, but +29.5% at an unlike plant with unmetered comfort |
| The wide reach only if peers' gradients fall with their setpoints | That fleet's worst plant +0.3% |
| Support from held offsets, and ranges without dither | Standard -6.9%, and violations no lower. Reverted |
| Wrong meters as 3-sigma outliers | None of 6 found, worst plant +2.3%. With no move against the fleet's direction, none of them was harmed |
| Forcing the move that 80% of peers have made | Not measured: it overrode a sound shared policy in a test, and bypassed the gate |
| Regressing peers on site constants by least squares | False evaluators moved an honest plant by 10 K. The inputs are now winsorized |
| Shutdown rows in a task without `running` | They widened every range and hid a missing sensor |

Seeds 301 to 303 of the external workload showed harm at skilled plants that barely moved: +3.0%, and 10 of 180 plants with
0.1 points more violations. The baseline lacks their operators' reactions to complaints. Plants without a measured
constraint now need a gain above the effect of their own variation. On seeds 304 to 306, the same cases had no plant worse
and 6 of 180, and the saving fell from 2.0% to 1.7%. Dither there gave one plant +5.2%, so the rule also covers dithered
plants that lead the fleet; seeds 307 to 309 then gave 0.0%. The manual reports those later seeds for that workload.

Six cycles of 60 days under the site policy, with no trial and a shared policy that always asks for the minimum, did not
drift to a cliff on 12 field plants: worst cost 0.0%, violations at most +0.13. Adoption varied from 5 to 10 plants.

## Two designs of the fleet check

13 damaged policies on six fleets of 24 sites, seeds 301 to 303, in every ordered pair:

| Design | Refused, 5% worse | Refused, no worse | Time per policy, 8 cores | Reveals |
|---|---|---|---|---|
| Uploaded evaluator | 12 of 12 | 2 of 468 | 0.024 s | Cluster means and relative marginal costs |
| Replay at each site | 12 of 12 | 0 of 468 | 5.7 s for all sites, and a second phase per round | One number per policy; sites see unpublished candidates |

The evaluator is nearly as accurate, and no site can stall it. Few candidates are 5% worse, since the region bounds them.

## Open

- The field form's shared policy saves 4% to 11% when run unbounded, and the site policies 4%.
- Plants without variation adopt or veto together, on the 10% quantile of about 15 of the prior's 24 peers. At 120 sites
  that gave 2.0% on one seed and 4.2% on another. Quantiles over all sites should remove this noise.
- Violations still rise by up to 0.4 points, most at plants without variation in tasks without constraints.

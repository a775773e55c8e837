# The fleet check preferred an early, worse version (partly open)

**Known issue (a worse policy).** The fleet check can release an early version at plants with a tank, although later ones are better.
One fleet of four plants released a policy 27 points of 100 below the one that it reaches without a check.

Part of R2. **Found by** a developer, while measuring the gate.

**How it showed.** `compare --fleet-check --sites 12 --scale 0.2 --rounds 20` on the standard form released version 3 or 4, and refused up to half of
the later rounds although they were truly better.

| Seed | Released | Last version | Best operator |
|---|---|---|---|
| 401 | -97.1 | -95.4 | -102.8 |
| 402 | -120.5 | -110.3 | -114.5 |
| 403 | -119.7 | -117.5 | -124.1 |

Release 0.2.0 releases a policy of -113.7 on seed 402, where its last scores -108.6. On three field fleets the loss was at most 1.5%.

**Cause.** On seed 402, from round 4 to 14, the evaluators' term for the tank falls from 5.9 to 4.4 points while the true cost falls by 8%.
A tank has no steady state, so that term is unreliable. The term for the pressure rises from 1.6 to 4.3 points, but mostly at three sites, and
the robust mean limits each to 2.

| Attempt, on seeds 402 and 403 | Last version against version 4, in points |
|---|---|
| None | -0.7, -0.5 |
| Remove the tank's mean offset before or after clipping, its mean gradient, or both | -0.6 to -1.1, and -0.5 |
| Omit the tank | +0.7, +0.3 |

Omitting the tank ranks these versions correctly, but the check then passes a candidate that misuses it; see
[supervised-fleet-check.md](../../decisions/learner/supervised-fleet-check.md).

**Fix.** On six standard seeds, the check levels off by round 4 and then moves by about 1 point, while the true score keeps rising. The run took the
highest of those scores. It now takes its last version that is within 1 point of the highest and beats the release. That is the limit that the ledger
already uses for a lead that a minority can cause. The gate and the comparison with the release are unchanged.

| Fleets of 12 plants, 20 rounds | Released score rose | Below the best operator, before and after | Mean saving of the site policies, before and after |
|---|---|---|---|
| Standard and hard, seeds 401 to 406, to which I reacted | 9 of 10 | 2, 0 | 1.10%, 1.16% |
| Standard and hard, seeds 411 to 413, held out | 6 of 6 | 2, 0 | 1.07%, 1.11% |
| Field, all seven seeds | Changed by under 0.1 | Unchanged | 1.44%, 1.44% |

**Still open.** The gate refuses as many later rounds as before, up to 15 of 20 on the hard form, because its allowance for false evaluators
counts against a candidate that is compared with an early best version. Seed 403 releases -118.3, and -116.6 without a check. Without that
allowance, [false evaluators hide a drift](../fixed/learner/bug-false-evaluators.md).

**Tests.** `test_fleet_check_releases_a_version_that_beats_the_best_operator`,
`fleet_run_releases_its_last_version_within_a_point_of_its_highest_that_beats_the_release`.

**Cost.** A run can release a version that scores up to 1 point below its highest. `Run` has one more field, from format 3.

**With [one trimmed score](../../decisions/learner/one-fleet-score.md).** On seeds 401 to 403 of the standard and hard forms, with the learner of 0.3.0, the gate refused 63 of 120 rounds,
against 59 before, and the released true score was 0 to 0.3% lower. The paired loss without the favorable quarter is still the cause, and every weaker form of it let false
evaluators lower the release.

## The tank's level

The evaluator moved the level by 1.2 to 2.5 times the tank's offset, as if it had a steady state. A policy that learns feedback on the level then cancelled its own timing.
The uploaded evaluator now keeps the level as logged. The table has the evaluators' mean term for the tank, in points.

| Fleet | Version 4 | Version 20 | With the level held |
|---|---|---|---|
| `standard`, seed 403 | 5.7 | 3.3 | 6.4 and 5.6 |
| `hard`, seed 402 | 6.2 | 4.3 | 7.5 and 6.4 |

The first fleet has no refused round, and `test_fleet_check_publishes_most_rounds_of_an_honest_night` is an ordinary test. The second has 7 of 20, and releases version 4.
Removing the tank's curvature changed nothing.

## The expected failure

`test_fleet_check_releases_as_good_a_policy_as_no_check_at_honest_plants_with_tanks` allows 5 points. Its fleet was selected from 12 fleets of four plants (`standard` and `hard`, seeds 401 to 406,
`--scale 0.1 --rounds 12`, AVX2 kernels). Nine had no refused round, and `hard` 402 had two. The other two also ran without a check:

| Fleet | Refused rounds | Released, in points | Without a check |
|---|---|---|---|
| `standard`, seed 402 (the test) | 4 | -51 | -24 |
| `hard`, seed 403 | 6 | -35 | -23 |

The cause of these refusals was not traced again. With 12 plants, `hard` 402 costs 200 CPU seconds, and released its last published version, so it is no test.

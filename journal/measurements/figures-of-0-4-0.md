# The figures of 0.4.0

## Method

The manual's figures predated the last changes of the learner, so all were measured again or [removed](figures-of-earlier-builds.md). These are the raw results.
Every run used the release build of 789d72d7 on 32 idle AMD EPYC cores. The seeds, from 64001, were chosen before the runs, and no run is omitted.

Each row is `python -m benchmarks.learning.run OUT --problems PROBLEM --variants VARIANT --seeds 64001 64002 64003`. Scores are 0 at the best operator and 100 at the oracle.

## Equal plants

120 sites, with the simulator as the check unless stated. The baselines have the settings that were best [in their tuning](../decisions/learner/robust-merge.md#baselines).

| Variant | `standard` | Refused rounds | `no-poor` | Refused rounds |
|---|---|---|---|---|
| `single-site`: the default merge | 62.2, 68.4, 69.4 | 0, 0, 0 | 61.9, 70.5, 71.9 | 0, 0, 0 |
| `single-site`: the best site alone | 48.4, 51.0, 55.4 | | 48.4, 51.0, 55.4 | |
| `no-check` | 64.3, 69.1, 69.7 | | | |
| `fedora-6` | 22.8, 45.8, 46.0 | 19, 1, 11 | 19.2, 30.9, 47.3 | 21, 5, 14 |
| `fedora-15` | 24.1, 48.4, 47.9 | 15, 2, 11 | | |
| `fedavg-1` | -32.1, -20.1, -12.7 | 28, 27, 25 | -9.0, -20.0, -12.7 | 26, 27, 26 |
| `ensemble-min-2` | -26.3, -20.1, -12.6 | 0, 0, 0 | | |
| `ensemble-mean-2` | -13.4, -20.1, -12.7 | 17, 21, 22 | | |
| `pooled` | -146.9, -101.3, -95.4 | 0, 0, 0 | -192.0, -91.5, -73.2 | 0, 0, 0 |
| The own operators | -308.8, -248.9, -237.8 | | -235.0, -183.1, -175.6 | |
| The default's site policies, cost in % | -2.07, -2.15, -2.14 | | -3.19, -3.18, -3.18 | |
| The best operator, cost in % | -21.45, -20.45, -20.73 | | -17.21, -15.90, -16.18 | |
| The oracle, cost in % | -28.40, -28.66, -29.44 | | -24.53, -24.59, -25.40 | |

`hard` with `no-check` scores 53.8, 62.4 and 56.6, and its first fleet flags one honest site. No other run flagged any. A night takes 1,300 to 2,100 CPU seconds and 14 to 18 GB.

## Unlike plants

The variant is `default`, which is the fleet check. It refused no round. Costs are the site policies', in percent.

| Problem | Seed | Score | Without a context | Cost | Best operator | Oracle | Worst plant | Worst rise in violations |
|---|---|---|---|---|---|---|---|---|
| `field` | 64001 | 35.2 | 10.8 | -12.00 | -10.45 | -17.04 | 0.18 | 0.08 |
| | 64002 | 25.4 | 0.6 | -11.15 | -10.14 | -17.08 | 2.00 | 0.05 |
| | 64003 | 33.7 | 12.3 | -11.50 | -10.03 | -17.74 | 1.77 | 0.12 |
| `field-12` | 64001 | 47.1 | 47.7 | -12.56 | -10.22 | -16.63 | -4.09 | 0.05 |
| | 64002 | 32.0 | 28.6 | -11.82 | -10.58 | -19.10 | 0.00 | 0.04 |
| | 64003 | 39.4 | 28.2 | -10.46 | -7.79 | -17.24 | -0.94 | 0.04 |
| `field-6` | 64001 | 59.9 | 39.9 | -7.85 | -4.57 | -11.34 | -3.61 | 0.07 |
| | 64002 | 41.3 | 27.4 | -13.51 | -11.82 | -21.09 | -1.10 | 0.05 |
| | 64003 | 40.8 | -4.9 | -10.23 | -6.93 | -16.31 | -1.05 | 0.00 |

## Buildings

`python -m benchmarks.buildings --seeds 64001`

| Buildings | Count | Adopted | Cost % | Oracle % | Share | Worst cost % | Over 1 point colder |
|---|---|---|---|---|---|---|---|
| All | 200 | 190 | -13.6 | -16.6 | 82% | 0.0 | 1 |
| Stale | 25 | 25 | -19.3 | -21.9 | 88% | -9.3 | 0 |
| 90 days | 30 | 28 | -13.6 | -16.8 | 81% | 0.0 | 0 |
| Wrong meter | 25 | 16 | -11.6 | -18.5 | 62% | 0.0 | 0 |

## A year

`python -m benchmarks.year --seeds 64001 --night-interval 61 --rounds 6 --score-files`. [Its README](../../benchmarks/year/README.md#the-table) defines the columns. No night failed.

| | Cost % | Halves | Best operator | Ceiling | Share | Quarters | Worst plant | Worst 14 days | Violations | Unmet heat | Over bounds | Acted | Final files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| field | -6.69 | -5.2, -8.9 | -7.0 (-9.1) | -13.2 (-15.3) | 51% (58%) | 39% 48% 46% 67% | -2.15 | +2.7 | +0.03 | +0.01 | 0/12 | 77% | -9.17, -4.08, +0.02 |
| alliance | -3.60 | -3.7, -3.6 | -3.2 (-3.6) | -9.9 (-9.8) | 36% (37%) | 34% 43% 36% 38% | -0.19 | +1.3 | +0.04 | +0.00 | 0/12 | 74% | -4.13, +0.00, +0.01 |
| independent | -5.88 | -6.7, -4.5 | -8.2 (-9.2) | -14.7 (-14.3) | 40% (32%) | 43% 46% 33% 30% | -0.03 | +3.4 | +0.04 | +0.00 | 1/12 | 75% | -6.10, +0.00, +2.25 |
| pandapipes | -3.97 | -4.8, -2.3 | -3.4 (-4.6) | -9.9 (-10.3) | 40% (22%) | 51% 51% 30% 13% | +0.13 | +3.6 | +0.07 | +0.00 | 3/12 | 74% | -1.01, +0.00, +0.44 |

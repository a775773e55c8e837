# The figures of 0.4.0

## Method

The manual's figures predated the last changes of the learner, so all were measured again or [removed](figures-of-earlier-builds.md). These are the raw results.
The runs used release builds on 32 otherwise idle AMD EPYC cores: 789d72d7, 65ba6dd7 with the demo's longer trial, and 25828240. Only refactoring separates their learners from
the final one, which gave the same scores on `field-6` with seed 64001. The seeds, from 64001, were chosen before the runs, and no run is omitted.

Each row is `python -m benchmarks.learning.run OUT --problems PROBLEM --variants VARIANT --seeds 64001 64002 64003`. Scores are 0 at the best operator and 100 at the oracle.

## Equal plants

120 sites, with the simulator as the check unless stated. The baselines have the settings that were best [in their tuning](../decisions/learner/robust-merge.md#baselines).

| Variant | `standard` | Refused rounds | `no-poor` | Refused rounds |
|---|---|---|---|---|
| `single-site`: the default merge | 62.2, 68.4, 69.4 | 0, 0, 0 | 61.9, 70.5, 71.9 | 0, 0, 0 |
| `single-site`: the best site alone | 48.4, 51.0, 55.4 | | 48.4, 51.0, 55.4 | |
| `no-check` | 64.3, 69.1, 69.7 | | | |
| `fedora-6` | 22.8, 45.8, 46.0 | 19, 1, 11 | 19.2, 30.9, 47.3 | 21, 5, 14 |
| `fedora-15` | 24.1, 48.4, 47.9 | 15, 2, 11 | -7.6, 26.1, 44.5 | 20, 9, 17 |
| `fedavg-0.25` | -32.1, -20.1, -12.7 | 24, 25, 24 | | |
| `fedavg-1` | -32.1, -20.1, -12.7 | 28, 27, 25 | -9.0, -20.0, -12.7 | 26, 27, 26 |
| `ensemble-min-2` | -26.3, -20.1, -12.6 | 0, 0, 0 | -2.6, -18.7, 8.6 | 0, 0, 0 |
| `ensemble-mean-2` | -13.4, -20.1, -12.7 | 17, 21, 22 | 22.8, -5.9, 39.0 | 9, 1, 15 |
| `pooled` | -146.9, -101.3, -95.4 | 0, 0, 0 | -192.0, -91.5, -73.2 | 0, 0, 0 |
| `pooled-large` | -109.2, -90.8, -79.0 | 0, 0, 0 | -97.0, -71.6, -66.8 | 0, 0, 0 |
| `pooled-large-ensemble` | -138.2, -107.4, -88.5 | 4, 2, 4 | -100.0, -89.0, -87.1 | 5, 1, 2 |
| The own operators | -308.8, -248.9, -237.8 | | -235.0, -183.1, -175.6 | |
| The default's site policies, cost in % | -2.07, -2.15, -2.14 | | -3.19, -3.18, -3.18 | |
| The best operator, cost in % | -21.45, -20.45, -20.73 | | -17.21, -15.90, -16.18 | |
| The oracle, cost in % | -28.40, -28.66, -29.44 | | -24.53, -24.59, -25.40 | |

`hard` with `no-check` scores 53.8, 62.4 and 56.6, and its first fleet flags one honest site. No other run flagged any. A night takes 1,300 to 2,100 CPU seconds and 14 to 18 GB.

`fedavg` and the two ensembles often end at the same score, which is probably the first policy's. A pooled run has only 40 to 110 CPU seconds, even with the larger budget.
It fits one behavior model to all operators, so it cannot prefer the skilled ones. It is this learner on pooled rows, and no bound on what pooled data could give.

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

The other simulators have 12 plants, which run for 182 days without any safeguard. No site was flagged.

| Problem | Seed | Shared: score | Cost | Violations | Adapted: score | Cost | Violations | Worst plant |
|---|---|---|---|---|---|---|---|---|
| `unlike-alliance` | 64001 | 25.8 | -4.7 | -0.2 | 27.9 | -4.8 | -0.2 | -0.2 |
| | 64002 | 32.0 | -4.8 | -0.1 | 33.5 | -4.9 | -0.1 | -0.4 |
| `unlike-independent` | 64001 | 26.8 | -9.7 | 0.0 | 40.4 | -10.7 | 0.1 | -0.2 |
| | 64002 | 45.3 | -12.0 | 0.1 | 45.9 | -12.1 | 0.1 | -0.3 |
| `unlike-pandapipes` | 64001 | 46.6 | -5.9 | 0.1 | 59.5 | -6.8 | 0.2 | 1.7 |
| | 64002 | 39.1 | -4.9 | 0.4 | 74.1 | -8.2 | 0.3 | 2.0 |

## Faulty sites

The variant is `no-check`, and for `poor-exploring-12` it is `no-check-three-absent`. No honest site was flagged.

| Problem | Scores, from seed 64001 | Faulty sites flagged |
|---|---|---|
| `poor-largest-12` | 64.0, 53.9, 46.8, 53.3, 58.9, 61.1, 55.9, 54.3, 54.6, 58.9, 53.7, 57.0, 52.6, 60.2, 55.2, 63.2 |  |
| `dominant-wrong-meter-12` | 59.9, 57.0, 49.1, 55.3, 59.3, 62.7, 46.0, 58.7, 53.0, 40.7, 19.4, 56.0, 44.7, 55.3, 61.5, 46.4 | 47 of 48 |
| `dominant-unmetered-shortfall-12` | 45.5, 42.3, 34.0, 54.5, 54.6, 47.8, 48.3, 48.4, 37.2, 45.8, 41.8, 46.5, 47.2, 43.4, 53.5, 40.4 | 0 of 48 |
| `poor-exploring-12` | 55.6, 50.6, -65.8, 44.3, 51.1, 59.2, 58.8, 51.6, 49.7, 58.9, 58.6, 54.8, 37.1, 50.0, 46.0, 61.5 |  |
| `dominant-wrong-meter-120` | 63.1, 67.2, 66.0 | 28, 25 and 30 of 30 |

## Other tasks

The variant is `no-check`. One honest site of `building` 64003 was flagged.

| `battery` | `crane` | `tank` | `reactor` | `greenhouse` | `mill` | `building` |
|---|---|---|---|---|---|---|
| 82.1, 73.5, 55.6 | 67.6, 62.2, 72.8 | 62.0, 62.3, 42.2 | 17.6, 5.9, 11.2 | -35.1, 39.2, 31.1 | 14.1, -12.9, 33.1 | -30.0, 35.1, 15.2 |

[Earlier builds](figures-of-earlier-builds.md#other-tasks) scored 50 to 72 on `mill`, 31 to 39 on `greenhouse` and 17 to 31 on `reactor`, on other seeds. On `mill` and `greenhouse`
the seeds explain the difference. These are raw scores of release builds on the fleets of seeds 64001 to 64003, from `pessimist compare --no-check --json`.
The learner's seed is 0, and not the fleet's as above, which by itself changes the fleets that end below the best operator.

| Task | Best operator | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `mill` | -16.80, -16.43, -16.60 | -16.97, -16.61, -16.09 | -16.49, -16.59, -15.95 |
| `greenhouse` | 72.4, 72.4, 73.1 | 77.5, 69.0, 77.4 | 77.9, 69.2, 77.7 |
| `reactor` | 72.3, 76.9, 76.3 | 87.9, 88.8, 85.4 | 89.3, **85.6**, **80.9** |
| `building` | -25.71, -26.76, -24.95 | -25.96, -24.93, -27.33 | **-26.47**, **-25.68**, -25.42 |

0.4.0 is worse on two of three fleets of `reactor` and of `building`. With the generation of the logs, it used 21% more CPU time.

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
| field, `--policy minimum` | -6.38 | -4.9, -8.6 | -7.0 (-9.1) | -13.2 (-15.3) | 48% (56%) | 37% 44% 46% 63% | -0.81 | +4.4 | +0.02 | +0.01 | 2/12 | 75% | |
| field, `--policy random` | -1.40 | -1.6, -1.1 | -7.0 (-9.1) | -13.2 (-15.3) | 11% (7%) | 8% 18% 4% 9% | +0.29 | +9.6 | +0.07 | +0.00 | 6/12 | 64% | |

## Nights

`pessimist generate fleet --seed SEED` and `python -m benchmarks.night fleet`, with nothing else running. The processor has no BF16. No upload was lost, and every ledger passed the check.

| Seed | Night | Wall seconds | CPU seconds | First round | Median round | Refused | Replica, MB | Site, MB | Score |
|---|---|---|---|---|---|---|---|---|---|
| 64001, `--added-days 1` | First | 70.7 | 1,728 | 42.8 | 0.65 | 0 | 363 | 502 | 62.9 |
| | Following | 51.4 | 1,161 | 23.5 | 0.67 | 1 | 363 | 497 | 62.9 |
| 64002 | First | 69.9 | 1,684 | 41.0 | 0.69 | 0 | 362 | 511 | 69.0 |
| 64003, `--kill-leader-in-round 10` | First | 75.8 | 1,852 | 45.2 | 0.73 | 0 | 304 | 496 | 71.7 |

The leader was killed when that round had all 120 uploads. In `taskset -c 0-7 python -m benchmarks.coordinator.burst --round-count 3`, both timed rounds had uploads of 20,034,516 bytes:

| Round | All acknowledged, s | p50 | p99 | Scoring after the seal | Merge | Whole round | Replicas, MB | Outcome |
|---|---|---|---|---|---|---|---|---|
| 2 | 2.58 | 1.59 | 2.42 | 1.05 | 0.10 | 4.96 | 465, 394, 398 | Refused by the gate |
| 3 | 2.57 | 1.55 | 2.45 | 1.11 | 0.10 | 5.08 | 475, 402, 398 | Published |

## The demo

`taskset -c A,B pessimist demo --seed SEED`, outside the checkout, with 12 demos at once on separate cores. One binary came from `cargo install --git file://... --locked`, and the other
from the package of `scripts/build-packages`, unpacked with `dpkg-deb -x`. Both printed the same savings. Seed 0 is the default, and was [used for tuning](../decisions/site/demo.md).

| Seed | Git, s | Package, s | Plants with a figure | Measured saving, % | True saving of the final advice, % |
|---|---|---|---|---|---|
| 0 | 200 | 205 | 7 | 6.2 (3.9 to 10.1) | 10.3 |
| 64001 | 193 | 200 | 8 | 6.3 (4.4 to 8.8) | 7.7 |
| 64002 | 200 | 200 | 8 | 10.5 (7.1 to 15.2) | 12.9 |
| 64003 | 196 | 200 | 8 | 7.0 (4.6 to 11.9) | 10.1 |
| 64004 | 200 | 206 | 8 | 4.7 (3.0 to 7.3) | 5.9 |
| 64005 | 208 | 210 | 8 | 8.7 (6.6 to 12.4) | 12.1 |

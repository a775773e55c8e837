# Soft sensors

This entry describes ec42743, which also holds its benchmark. The [constraint critic](../learner/constraint-critic.md) replaced the calibration.

## Problem

A quarter of the plants in the year benchmark lack a constraint's sensor. They realized 11% of their ceiling, against 48%
for the others, because the supervisor held them within their logged setpoints.

## Design

The remote value is the plant's value less a loss with one unknown factor: `flow^2` for the pressure, and `1 / flow` for
the temperature. Each row in which the own controller kept the bound gives an upper limit on that factor. So a quantile of
these limits is safe if the own controller violates less often than that.

| Choice | Rejected alternative |
|---|---|
| The factor is a site constant, which `--write-constants` never lowers | A nightly estimate drifts, because a log need not mark a policy's rows |
| `source`, `loss` and `reserve` | A free expression with an `estimate` input repeats the bound, and so is wrong at a site with its own `[limits]` |
| `Log::estimated_constraints` is a separate list | With a flag, every reader of `constraints` would have to exclude them |
| Cooling is `1 / flow`, which is linear in the supply | A fixed cooling added 7.1 points of violations of the field contract, and `flow^-0.25` 1.7, against 0.06 (first prototype, seed 1) |
| A reserve of 0.2 bar and 1 K | Replaying winter logs at the 5% quantile, 39% of one plant's rows violated without the 0.2 bar, and at most 0.12% with it. A starved network also holds its ratio at the bound, so its estimate needs a reserve to recover. The 1 K was not tuned |

## The quantile

`python -m benchmarks.soft_sensors` lowers the setpoints to the estimated bounds for a year, without a supervisor. The
criterion was that no plant's violations or unmet heat rise by over 0.2 points. Cells are the mean cost change in
percent / the largest rise in points. All seeds are tuning seeds.

| Quantile and case | Seeds | field | alliance | independent | pandapipes |
|---|---|---|---|---|---|
| 0.1 | 1-2 | -4.4 / **1.36** | -2.1 / 0 | -3.0 / 0.01 | -1.6 / 0 |
| 0.25 | 1-4 | -2.4 / 0.11 | -1.4 / 0 | -1.1 / 0 | -0.7 / 0.07 |
| **0.4** | 1-4 | -1.4 / 0.10 | -0.9 / 0 | -0.2 / 0 | -0.2 / 0 |
| 0.5 | 1-2 | -1.0 / 0.09 | -0.6 / 0 | 0 / 0 | 0 / 0 |
| 0.25, `--season winter` | 1-2 | -3.2 / 0.13 | -1.8 / 0 | -0.4 / 0.01 | -0.1 / 0 |
| 0.25, spring | 1 | -1.9 / 0.01 | -1.1 / 0 | -0.4 / 0 | -0.4 / 0 |
| 0.25, summer | 1 | -0.4 / 0 | -0.1 / 0 | -0.1 / 0 | -0.2 / 0 |
| 0.1, `--own-drops 3 0.5` | 1 | | | -2.4 / **1.19** | -1.2 / **0.51** |
| 0.25, the same | 1 | -1.9 / **3.66** | -0.9 / 0.04 | -1.1 / **0.21** | -0.5 / 0.03 |
| 0.33, the same | 1 | -1.4 / **0.57** | | | |
| **0.4**, the same | 1 | -1.1 / 0.11 | | -0.3 / 0.02 | |
| 0.25, `--fault pump-loss` | 1 | -2.6 / 0.01 | +9.7 / **18.4** | -1.7 / **0.71** | -1.4 / 0.01 |
| **0.4**, the same | 1 | -1.5 / 0.01 | +4.3 / **15.2** | -0.6 / 0.07 | -0.6 / 0 |
| 0.5, the same | 1 | | -0.5 / **4.3** | -0.2 / 0.01 | |

`--own-drops` makes the operators violate on up to 57% of the steps. The quantile 0.4 is the lowest tried that passes
with them. It gives up 35 to 80% of the saving of 0.25, which suffices for the simulators' own operators. An engineer who
knows that violations are rare can set a lower constant.

## What remains unsafe

- **A setpoint as the source hides a pump loss**, and the operator's compensation then looks like margin. No quantile tried
  protected one of 12 alliance plants, so only the supervisor can. The field task reads the measured pump pressure, and is
  unaffected. This is why `requires` still withholds the template's pressure, which held most of the possible saving.
- **Every unmeasured constraint needs an estimate.** At a plant that logs no pressure, lowering the supply to the temperature's
  bound added 5.4 points of pressure violations.
- **The estimates are independent.** A lower pressure also reduces the bypass flow, which cooled one plant's remote customer
  and added 0.38 points.

## Wrong guesses

- The 5% quantile was at least the true median factor at all 113 plants checked, and seemed enough. The true factor varies
  by up to 1.3 and 1.6 times, and a controller at the bound meets all of that variation.
- The first prototype subtracted its drop from the live own setpoint. That ramps from the applied one, so drops accumulated,
  and the 10% quantile seemed to add 1.2 points on `independent`. The benchmark now replays recorded own setpoints. The
  figures outside the quantile table are from that prototype.

## Under the supervisor

With the quantile 0.25, a pump loss and a policy that always asks for the minimum, violations rose by 2.15 points at a plant of `independent` and 0.28 on
pandapipes (seed 1). Field, which measures the pump's pressure, and alliance, whose reward shows unmet heat, stayed within 0.03. So the template no longer
declares the pressure's soft sensor. Its plants gained under one point from it.

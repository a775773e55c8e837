# Measuring a saving for any period

With one month's files, `savings` gave -789% for a plant that had gained. The regression had about 100 features, a fixed ridge of 1e-4, and only the
settled halves of the baseline blocks: 36 rows in a month. It had worked because two years of history came with it. The interval could not
show the failure, since its variance also came from the baseline blocks alone.

## Data

The tuning trials ran with 85c7974 and one night: field seeds 1 and 2 (24 plants, 150 days), independent seed 1 (12 plants, 120 days) and five pandapipes plants.
The last two had the total cost as reward. Cells are the mean error / RMS error / median radius, in percent of the trial's cost. The true savings
were 8.9, 1.6 and 1.0. Mean errors have a standard error of about 0.25. Options that were not kept were switches in the working tree, and were not committed.

| | Field | Independent | pandapipes | Kept |
|---|---|---|---|---|
| 85c7974, with its factors of 1.15 and 0.3 | -0.18 / 1.27 / 4.65 | +0.63 / 0.89 / 4.00 | -0.30 / 0.47 / 1.93 | |
| A: all rows with terms for the effect, a cross-validated ridge, no factors | -0.72 / 1.51 / 2.36 | +0.33 / 0.94 / 2.79 | -0.21 / 0.47 / 1.86 | Yes |
| A without the observations' changes | +3.05 / 5.21 / 5.01 | +0.57 / 1.08 / 2.90 | -0.13 / 0.48 / 1.94 | No |
| A with load-dependent coefficients for them | -0.64 / 1.39 / 2.44 | +0.34 / 0.94 / 2.81 | -0.21 / 0.45 / 1.83 | No |
| A without the history | -0.72 / 1.53 / 2.44 | +0.28 / 0.94 / 2.80 | -0.13 / 0.47 / 1.86 | No |
| A with a linear trend instead of a time spline | -0.67 / 1.41 / 2.52 | +0.26 / 0.89 / 2.83 | -0.23 / 0.49 / 1.75 | No |
| A with only the last sixth of a baseline block | -0.54 / 1.24 / 4.48 | +0.33 / 0.78 / 5.06 | +0.02 / 0.49 / 3.03 | No |
| B: A with weight 0.1 on the policy's rows, and an allowance of 10% | -0.35 / 1.12 / 2.82 | +0.57 / 1.08 / 3.04 | -0.18 / 0.42 / 1.89 | Yes |
| C: B with a drifting multiple of a pilot fit | -0.21 / 1.06 / 2.00 | +0.37 / 0.91 / 1.97 | -0.26 / 0.68 / 1.95 | Yes |

The history gains nothing over 120 days. It stays for a trial's first weeks, which I did not measure. I added C for an unlogged step in the price. It did not help there (a month's
relative error went from 0.25 to 0.29 on the unit tests' plant), but it narrowed the intervals of two simulators by 30%.

A period's saving is a sum over its steps with fixed weights, so months add up. A fixed-sample t interval for a month would be half as wide as the
confidence sequence, but under A it contained the truth for only 84% of the field form's months.

## Carry-over

On new fleets, C held for 23 of 24 field plants and 5 of 5 pandapipes plants, but for only 9 of 12 of independent seed 2, which starts in July. That made it a tuning seed.
Its errors were up to 5.7% and persisted through the trial. In several of its plants, the first half of a baseline block was 5 to 19% off the second, so the
networks had not settled. With the avoidable cost as reward, the same fleet's saving of 14.2 was understated by 1.7.

I expected first-order lags of all inputs to stand for the unobserved water, since their changes also sum to 0. They absorbed the policy's effect instead: the mean error
went from -0.30 to -1.96 on field seed 1, and from -1.69 to -3.92 on that fleet. Lags of the actions alone, longer lags and full weights all failed too.

The midpoint therefore keeps this bias, and the interval covers it: it widens by 30% of the measured transient on both sides, or 15% of the mean away from 0. Over both
independent fleets that raised the coverage from 88% to 96%, and the radius from 2.43 to 2.85. Pooling averages these allowances instead of shrinking them.
`docs/savings.md` has the held-out result.

## Without the trial's state

Counting a baseline block as the policy's adds 0 to the total in expectation, so only blocks that are certainly the baseline's must be known. The earlier rule for the
trial's start took the last 1% rise of a score that grows as a square root, which can be 2% of the trial late. A CUSUM finds it within two blocks after 700 days.

A trial may thin its baseline blocks from one in 6 to one in 12. Always assuming that halves the evidence. One CUSUM on the optional blocks, with reference 0.25
and threshold 5, gave false alarms that left as few as 18 of 36 blocks. With 0.5 and 10, it was late in 3 of 30 trials, which counts a policy's block as baseline. The
kept rule takes the alarm from the second, and the start from the first.

## An effect that depends on the weather

A test's policy saved at low load and lost at high load, and no baseline block met a high load. The regression's effect varied only with time, so the
baseline absorbed the difference: 2,196 (2,060 to 2,646) against a true 1,979. With an effect for each knot of the dominant disturbance, the same log gives 2,015
(1,918 to 2,413). The errors at 35 plants of the year benchmark (seed 101, 120 days) changed by at most 1.9% of the cost, in both directions.

## Accuracy before release 0.4.0

`python -m benchmarks.year --record-savings --seeds 101 --days 120 --night-interval 60 --rounds 6 --faults none`, then
`python benchmarks/savings/check.py`, gives these for 12 plants each, in percent of the period's cost:

| Workload | True saving | Mean error | Median radius: trial, month | Intervals that contain the truth: trials, months |
|---|---|---|---|---|
| Field | 3.4 | -0.2 ± 0.3 | 3.1, 5.9 | 12 of 12, 47 of 48 |
| Independent | 12.8 | -1.0 ± 0.5 | 5.4, 11.4 | 12 of 12, 36 of 36 |
| Alliance | 3.8 | +0.6 ± 0.9 | 1.3, 1.9 | 12 of 12, 48 of 48 |
| pandapipes, where one plant was vetoed | 17.8 | +0.3 ± 1.7 | 6.5, 11.7 | 11 of 11, 44 of 44 |

All four pooled intervals contain the truth. A network that does not settle within half a block understates the midpoint. If noise hides that trend, the figure is
given, and its interval allows for the trend.

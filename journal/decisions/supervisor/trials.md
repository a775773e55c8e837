# Trials: how offsets move, and how a saving is measured

Clipping the shared policy to a widening range lets single plants reach a cliff, and moves stale plants slowest. Figures are
single runs on tuning seeds with 12 plants and 60 days. "Final" is the last advice, without the dither, on all seasons of
another year; the ceiling saves 16 to 17% on these fleets. The site model and the learner changed between some rows, so
only figures within one table are comparable.

## Where the direction comes from

| Field seed 1, one night | Final | Worst plant | Worst 14 days | Violation points |
|---|---|---|---|---|
| Gradient from an hourly dither, with the shared policy as prior (3454f05) | -1.2% | +6.7% | +7.1% | 0.13 |
| The night's pooled gradient, own effects over 2 h means, steps bounded by slack | -6.6% | +0.4% | +1.7% | 0.95 |
| Barriers alone instead of slack, allowed far beyond the baseline (not committed) | -5.1% | +9.1% | +10.8% | 1.04 |
| Slack and barriers, and a dither that shrinks at a constraint (fcd8dee) | -6.8% | +1.1% | +2.0% | 0.47 |

I expected a fast dither to give the gradient in two days. A 1 K step stores as much heat as it costs in 10 to 25 hours, so
the sum of the lags came out at +10 to +50% per amplitude, with t up to 9, where later estimates were near -3%. Even the
slow regression has errors of 2 to 6% per amplitude after two weeks. The fleet's pooled gradient is what starts a plant quickly.

Raising the pressure far above the baseline lets the supply go lower, but then each fallback drops the pressure onto a cold
pipe and causes the violation that it should end. The plant must stay where its own controller is safe.

| One change at a time, final on seeds 1 / 2 | | Kept |
|---|---|---|
| Reference | -7.9 / -8.8 | |
| No pressure beyond the baseline, instead of 4 amplitudes | -8.5 / -8.8, with a third more fallbacks | No |
| Thinner buffers | -7.8 / -8.8 | No |
| Holds of 5 h instead of 2 h | -8.4 / -7.6 | No |
| Any gradient's sign, and steps of 2.5 amplitudes | -7.9 / -8.6, with stale plants sooner | At first; see below |

Half of the remaining gap is at plants that lack a constraint's sensor. With nights, letting them go 1.7 times their site
policy's region gave -8.3 / -4.1 against -7.2 / -5.4, and -11.5 / -12.6 against -10.2 / -11.1 in the last 14 days. A factor
of 2.3 gave half a point more on four seeds, but their own rows would then widen the region without bound. A soft sensor
learned from the fleet is the untried remedy.

## Failures that other plants showed

| Symptom | Cause | Remedy |
|---|---|---|
| A test plant sat past a cliff | The loss monitor learned the loss as normal | A robust fit cut the shortfall from 980 to 580, and learned constraints to under 30 |
| Stale plants declined up to 96% of rows | The dither walked the tank out of its logged range for good | A store's dither reverses within each hold; familiarity follows the window |
| Stale plants never moved | A lagging sensor was taken for a store | One action must explain the changes alone |
| Violations up by 4.3 points (external), 0.76 in the mean (independent) | Delayed offsets moved 4 K a day, and returned after each fallback | Steps of 1 amplitude and a lasting bound: 0.09, and 0.44 |
| That bound halved seed 2's saving | False loss alarms | It needs a large deviation that no declared constraint guards |
| Up to +63% in winter after a summer trial | Offsets were extrapolated | A delayed offset fades outside visited states, and is not copied to the policy file there |
| A simulated person raised costs by 190% | Mostly my model of that person, which integrated offsets through the ramp limit | Fixed; late compliance also disables the immediate barriers |

## Keeping the progress in the policy file

After 60 days the files saved 2.0%, hardly more than on the first night. The baseline was fitted on the sixth of the blocks
that are always the own controller's, and offsets that move together make the effects collinear.

| Seed 1 | Files | Violation points |
|---|---|---|
| Reserved blocks only | -2.0% | 0.05 |
| Also all rows before the trial, whose start the dither reveals | -3.8% | 0.05 |
| The trial's offsets, cut to the logged margins | -7.3% | 2.30 |
| None for unguarded actions at plants that lack a sensor, and cut by each cluster's own responses | -6.2% | 0.14 |

Seeds 300 to 304 then showed files up to 228% worse over a year, at stale plants of the external workload after a summer
trial. A state counted as visited if its knots were, and one such state set a whole cluster's offset. Now it must lie within
the trial's recent range of each disturbance, and 80% of a cluster must. Three plants of seed 302, each alone, went from
-1.5, +108 and +302% to -1.1, -3.2 and -3.8%. The two changes were not measured apart, and the full benchmark predates them.

Adopting at 1.65 standard errors told plants of a measured saving whose interval included 0, so it now needs the interval.

## The saving

The estimator predicts the own controller's reward for every step, and measures that prediction's bias on the random
baseline blocks. A lagged assignment regressor was rejected unmeasured: at a share of 5/6, two baseline blocks are almost
never adjacent. With the plain confidence sequence, 7 to 11 of 12 intervals contained the truth at every look. Nearly all
misses understated the saving, at plants with a tank or in summer, where effects outlast half a block. The interval
therefore extends 30% of the mean further on its side away from 0, and its standard error is 15% larger. Both are fitted
to tuning seeds, not derived. Storage terms with load-dependent coefficients were removed, because they can absorb a gain from timing.

# The constraint critic

[docs/constraints.md](../../../docs/constraints.md) describes the result.

## Problem

A policy file stayed within the offsets that its log had held, so a first night saved about 1% on `field`, and a site that never varied a setpoint saved
nothing. Such sites have half of the possible saving. Two prototypes had shown that the setpoint at which a constraint binds can be learned from any log, but
both knew heating by its column names, and neither handled a constraint that responds over hours.

## Design

`margin = gain * (lagged action - demand)`. The demand does not depend on the action, so only the gain and the lag must come from the fleet. The limit is a
function of one row, because the policy file has no memory. A task declares nothing new.

All figures below are from tuning seeds, with a hostile policy that always asks for the minimum, in the policy file alone. Costs are percent against the own operators.

## What was tried

| Step | Result |
|---|---|
| First version: one gain per site, any controlled sensor as the load | `field` 12, seed 1: two stale plants cost 404 and 760% more. The pipe's gain was 0.6 for a true 0.8 in winter, and the pressure curve read the heat load instead of the flow |
| The larger gain of the high and low setpoints; a load replaces the disturbances; loop gain 0.5 | -14.0 without any fallback, against -12.1 for the best operator |
| The same in the file, which hands over in a violation | -11.6, worst plant +15. The own pressure is too low for the flow that a cool supply has left, so a violation lasts for hours |
| Twice the immediate buffer, and 1.2 times the gain | -13.1, worst +1.9, and no plant over a point of violations |
| A supply limit that keeps the own controller's pressure sufficient | -11.4 and -6.8 for -13.1 and -9.5. Rejected |
| Events: any change over 0.4% of the range | `alliance`: a gain of 3 for a true 1, since most events were the curve's own errors. Nonlinear innovations and outliers only gave 1.06 |
| Responses: increments over 100 steps | `independent`: two plants got the wrong sign, from the initial inverse response. Levels over 160 steps, with the sign from the end, fixed it |
| Actions compared by their range in the task | The flow limit went to the pressure. They are now compared by their logged spread, and avoid opposing an immediate constraint |
| A capacity's margin as a logarithm | `independent`: up to 13% violations, since the flow rises ever faster. The unused fraction with twice the gain gave 6%, and a buffer that grows with the load 4%. It costs 1 point on `field` |
| Dropping the remaining pessimism | 0.6 points more on `field`, and three to ten times the violations. Rejected |

Buildings:

| Step | Result |
|---|---|
| Loop gain 2 with the measured gain | 6 of 32 buildings over a point colder, two by 16 points |
| The gain's quantile with the median time constant | Seed 3 fell from -9.5 to -6.5, because large gains go with long time constants. The initial slope is merged instead |
| Twice the gain, and a loop gain from the time constant | None colder on five seeds. But on a second, throwaway simulator with stronger valves, 6 and 11 of 24 were, by up to 58 points |
| Feedback from the initial slope, and a gain that makes the loop gain 10 | None colder on either simulator, with radiators, floor heating or undeclared roles. It costs 0.2 points |

Soft sensors:

| Step | Result |
|---|---|
| The constraint's lag for the estimate's feedback | Unstable: the estimate follows its source at once. 9.7% violations in the unit test |
| Covering 90% of the true losses | Rejected, since that allows 10% violations. 99.5% with a lagged source gives factors of 1 to 1.9 on `field` |
| The estimate may overrule the own controller | Such plants were not adopted. Capping it gained 1 point on `field` |

## The loss of a site without the sensor

The first rule multiplied a site's envelope by the fleet's largest ratio of true loss to envelope, at least 1. That ratio was 2.1 on `field` 9500, because covering 99.5% of the rows measures the
night setback's transients and the tightest operator's violations. So no such site left its own curve, although a stale one runs 20 K too hot. Scores are of a policy at the limits, on six tuning fleets of 12 sites.

| Assumed loss | Score | Worst plant's added violations, points |
|---|---|---|
| That multiple of the envelope | 0 | 0.1 |
| At most 1.5 deviations above the fleet's drops, which cover 99.5% | 5 | 0.1 |
| The same with median drops, and a gain factor of 1, which adds 4.5 | 25 | 0.3; one plant of a small fleet 7 |
| With 1 deviation | 28 | 3.1 |
| A regression on the envelope, with drops that cover 80%, at 1.5 and 1 deviations (1.25 was tried) | 21; 24 | 0.3; 0.3 |

Over 106 sensors, the logarithm of the drop spreads by 0.52 for the pressure and 0.35 for the temperature, and by 0.26 and 0.18 given the envelope. The plant with 7 points had a tight operator and a
high flow, which only its envelope shows. A regression alone would also descend, since a policy's rows lower the envelope to the assumed drop.

**The drop is now never below the envelope.** Commit fe84b157 went below it, as far as a bound that ignores the envelope. A second reader then built a fleet of pumps in which a careful operator
runs a network with 1.1 to 1.5 times the largest measured resistance. That plant violated in up to 42% of the steps, unnoticed. Its log equals that of a wasteful operator on an ordinary network, so no
bound from the fleet can tell them apart. What remains of the change is that the fleet no longer doubles the envelope.

A tighter estimate left a violation after a pump loss in `barriers.rs`, because the filter ignored estimated margins. It now corrects for them too, since the source shows the loss.

### One wrong calibration

The minimum of calibrating sites had gone from four to two without a check. On four `field` fleets of 12, all but two to four calibrations were dropped, and one was falsified.
The policy was at the limits.

| One report's drop | Reports | Mean cost, % | Worst plant, % | Worst rise of any constraint's violations, points |
|---|---|---|---|---|
| True | 2 | -10.7 | +0.5 | 0.12 |
| A hundredth | 2 | -10.9 | +0.5 | 0.12 |
| Three times | 2; 3; 4 | -8.9; -8.4; -8.3 | +1.5; +2.0; +2.5 | 0.12 |
| A hundred times | 2 | -8.3 | +2.4 | 0.12 |

So two sites are as safe for the constraints as four: the bound is at least the larger report, and at least the envelope. But a report that was too large raised the pressure of other plants,
also with four sites. Two changes each brought the worst plant, on seed 1, back to +0.5. The spread above the median now counts up to twice that below it, which acts from three reports. And a bound
that 99% of a site's rows contradict gives no estimate; at 80%, an honest fleet of four test rooms lost its limit. With two reports, of which one is three times too large, +1.5 remains, since nothing shows which is wrong.

## A second simulator of buildings

`benchmarks/apartments` shares nothing with the built-in buildings. It has tight valves, floor heating, tap water on the meter and rare manual steps. Its first night of 32 buildings saved **37%** of what the tuned controllers did.

The rooms stayed 1.1 to 2 K above their bound. With feedback alone, a margin settles at the own curve's surplus over the feedback's gain, and the valves hide that surplus from the log. The loop gain was capped at 10, so the
feedback's gain was 10 over twice the fleet's pessimistic gain. Noisy estimates and floor heating put that at 0.75 to 1.1, for a typical 0.2 to 0.3. So pessimism about the gain weakened the feedback, which exists to make the gain irrelevant.

Cells are shares of the tuned controllers' saving, with a policy at the limits on tuning seeds, and the worst rise of cold steps in points. Each row adds to the last one above it that was kept.

| Change | Apartments, seed 1 | Seed 2 | Built-in, seed 1 | Kept |
|---|---|---|---|---|
| None | 51%, 0.2 | 33%, 0.1 | 79%, 0.4 | |
| No cap on the loop gain | 68%, 0.6 | 57%, 0.2 | 81%, 0.5 | Yes |
| A miss rate of 0.5% instead of 0.2% | 79%, 0.8 | 63%, 0.3 | 86%, 0.8 | No |
| The own controller's miss rate, up to 2% | 80%, 1.0 | 65%, 0.3 | 88%, 1.9 | No |
| The pessimistic gain once instead of twice | 71%, 0.7 | 61%, 0.1 | 83%, 0.8 | Yes |
| A loop gain of 5; of 3, whatever the fleet's gain | 79%, 1.9; 84%, 14 | 69%, 0.3; 78%, 1.7 | 88%, 2.6; 92%, 7.9 | No |
| Holding the action counts as half a step of delay, not a whole one | 71%, 0.7 | 66%, 0.2 | 83%, 0.8 | Yes |
| A correction of 0.8 per whole delay, and noise of 3% of the range instead of 2% | 77%, 0.9 | 72%, 0.3 | 88%, 1.0, and 1.6 on seed 2 | No |

With hourly steps, which no change was tuned on, the kept ones gave 77% for 73%. Removing the cap for a known gain too made a test room violate in 0.8% of the steps, so it remains there.

The next largest loss was the vote on the meter's sign, which stopped 4 of 56 honest buildings. Their effects had t-statistics of 0.3 to 1.3, and the 8 wrong meters' had 7 to 17. At a site that measures all
constraints, an effect below 1.5 now opposes nothing. It still votes, so that a small fleet keeps its three voters. The wrong meters stay stopped, which costs about a tenth of the possible saving: their limits need no meter,
but their log equals that of a site whose cost truly rises toward its limit.

A wrong guess: the learned policy seemed to stay 2 K above its limit. In fact the night's merge, which omits flagged sites, had a larger gain than the experiment's, and so weaker feedback.

## The year

The reporting seeds were written down before the runs: 401 for buildings, 401 to 403 for first nights on `field`, and 201 for the year. The first two met their targets
([docs](../../../docs/results.md#buildings)). The year did not, with nights every 28 days and 8 rounds:

| Workload | Cost | Ceiling | Share | Target | Worst plant; worst 14 days; violations |
|---|---|---|---|---|---|
| field | -3.4 | -15.0 | 23% | 70% | +0.08; +2.2; 0.03 |
| alliance | -2.8 | -9.5 | 30% | 75% | -0.01; +1.6; 0.07 |
| independent (seed 1, 112 days, an earlier commit) | -7.3 | -13.8 | 53% | 65% | Violations 0.02 |

That is below the 40 to 45% of ec42743, which was measured with nights every 14 days, and before the benchmark had changing prices and customer events at every plant.
No run compared both on one benchmark. The causes, as far as they are known:

1. Half of those `field` plants lack a sensor, and most of them fell to about 0% in the second half. One suspected cause is fixed but not measured: at the sites with the
   sensor, rows at the limit lowered the envelope, which raised the fleet's factor every night. Seed 201 is therefore a tuning seed from now on. The other suspect is that an
   operator's intervention ends the use of a soft sensor for good.
2. Advice acted in only 64 to 68% of the steps. In shorter runs, the loss budget and operators' changes took most of what the baseline blocks left.
3. Below 2 C, the limit that keeps the flow within its logged peak allows 0 to 10 K, where the declared constraints allow 2 to 18 K.
4. The three `alliance` plants without the sensor get no limit, since their soft sensor reads a setpoint. They reach 0 to 18%, and the others 14 to 74%.

## Wrong guesses

- That the barrier could be deleted. Trust regions stored by 0.3.0 rely on it, its policy files have no critic, and a lone site has no limit before its trial has
  logged a dither. It remains for bounds without a limit, and so does the logged range for an unmeasured constraint without one.
- That one simulator of buildings was enough to tune on.

## Not built

- A gain that depends on the conditions. Stale plants reach only half of their ceiling in summer.
- The handover above: on `independent`, a minimum policy in the file alone still adds 1.1 and 1.6 points of violations at two of 12 plants.
  It was 4.8 before the pressure curve was extrapolated convexly.
- Testing a constraint on the time of day in the file, by its strictest hour.

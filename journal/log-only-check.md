# A reference check from a log alone

## Problem

The gate needs a score, and most alliances have no simulator. The target was to refuse every planted policy that the
simulator rates 20% worse. **It is not met**: [the manual](../docs/reference-check.md#agreement-with-a-simulator) has the
current counts. This entry's base policies came from an earlier learner.

Fitted Q evaluation was not built. It needs a training run for each candidate, and one with a 200-step horizon would not
fit in a round. A learned model is trained once.

## Method

`log_check_agreement` bisects the strength of each kind of damage until the simulator shows a 5% or 20% loss. Tuning used
fleet seed 1, before the simulator's warm-up went from 96 to 288 steps. The bases were the ceiling and the learner's
policies after 2 and 12 rounds. Each setting ran once, so differences of two or three policies mean little. The cells
count refusals; there are 38 and 45 policies in the standard form, and 26 and 30 in the hard form.

## First design: subtract the ensemble's spread (commit 4c4a8dc)

Five networks of 2 x 96 units, with a one-hot input for the series. Each row changes one thing from the second.

| Change | Standard 20% | 5% | Hard 20% | 5% |
|---|---|---|---|---|
| No penalty | 28 | 21 | 13 | 5 |
| Subtract 1 standard deviation of the members' returns | 26 | 21 | 14 | 5 |
| Subtract 4 | 23 | 19 | 14 | 6 |
| No series input | 29 | 26 | 12 | 5 |
| ReLU instead of SiLU | 26 | 21 | 12 | 3 |
| Reward loss weight 30 instead of 4 | 29 | 23 | 13 | 5 |
| 3 hidden layers | 29 | 22 | 13 | 5 |
| 3 times the training | 28 | 24 | 14 | 6 |
| Weight decay 0.3 instead of 0.03 | 29 | 18 | 12 | 8 |

I expected the spread to grow outside the data. It did not grow where it mattered: the misses include every policy that
lowers the pump pressure, which saves money throughout the log and fails customers beyond it, and all members
extrapolate the saving. I also expected the series input to help, as a stand-in for hidden plant parameters. It hurt,
probably because each plant has one operator, so the input separates data that should be shared.

No penalty, no series input, weight 30 and 3 layers gave 31, 29, 13 and 4. Five times the training at width 128 gave 29,
28, 12 and 5, so capacity is not the limit. Nor is drift: under logged actions, the error in delivered temperature after
200 steps is 0.25 K.

## Second design: penalize distance from the log (commit 100fb53)

A quantile network gives the range of each logged action in a state. A step loses `weight` standard deviations of the
reward for each standard deviation outside it.

| Penalty | Standard 20% | 5% | Hard 20% | 5% |
|---|---|---|---|---|
| None | 31 | 29 | 13 | 4 |
| None, horizon 96 or 24 instead of 400 | 26, 19 | 23, 19 | 12, 10 | 4, 3 |
| Weight 0.25, 0.5, 1, 4; 2% tails | 30, 34, 36, 32 | 31, 30, 29, 33 | 17, 20, 23, 23 | 10, 14, 18, 19 |
| Weight 0.5, plus the spread | 34 | 31 | 20 | 14 |
| Weight 0.5, ranges given the disturbances only | 30 | 22 | 17 | 15 |
| Weight 1, linear ranges (shorter training) | 30 | 29 | 17 | 6 |
| Weight 1 on controlled observations instead | 32 | 26 | 17 | 17 |
| Weight 1, distance limited to 0.3 | 34 | 30 | 21 | 18 |
| **Weight 1.5, limit 0.3, 0.5% tails** | 36 | 36 | 22 | 17 |

The penalty on observations about tripled the cost of the base policies, which then hid real differences.

## Decision and what remains

The last row, without the spread and with four members. On seeds 7 and 8 it fell from 95% to 85% (standard) and from 85%
to 75% (hard): 62 of 73 and 40 of 53. On Pendulum, with 20,000 rows, it refused 8 of 8 at 20% and 5 of 6 at 5%.

The two kinds of miss pull against each other. Without the penalty, harm beyond the log passes. With it, a base that is
itself beyond the log loses to a damaged policy that is nearer. No weight removed both.

A log from 40 operators (360,412 rows) did not change the refusals at 20% (59 of 73, and 35 of 53). It did improve the
order: 67 of 73 and 50 of 53 ranked lower, against 66 and 42. In the hard form the remaining misses are mostly the
gate's arithmetic, as a 20% loss of avoidable cost is 4% of that score.

As a gate, the penalty costs quality: in the hard form the night ends below the best operator. Its unit, the reward's
standard deviation, includes unavoidable cost there, so it is probably too heavy. Not tried: a night gated without the
penalty. Role inference also took `flow_demand` for a disturbance in
the hard form's tuning log, which hides part of the effect of a cold supply.

## Third design: remove what the disturbances explain (commit a9e8a3a, then removed)

A small network predicts the reward's mean and its 95% quantile from the disturbances. The quantile's mean is subtracted
from the score (the offset), so that the gate's 2% applies to avoidable cost. The residual's standard deviation becomes
the penalty's unit. One run each on seeds 1 and 2, with newer bases, so the counts differ from those above.

| Refused at 20% (at 5%) | Standard 1, of 38 (45) | Hard 1, of 25 (29) | Hard 2, of 26 (28) |
|---|---|---|---|
| Second design | 36 (27) | 21 (13) | 19 (15) |
| Offset alone | 36 (36) | 21 (18) | 25 (22) |
| Offset and residual unit, weight 1.5 | 36 (40) | 17 (18) | 19 (19) |
| ... weight 0.7 | 37 (39) | 17 (17) | 18 (17) |
| ... weight 0.3 | 35 (38) | 16 (18) | 16 (17) |
| ... no penalty | 33 (37) | 14 (16) | 16 (17) |

The offset refuses more, but only by making the gate strict. It also refuses real gains: on all three fleets it would
refuse the policy of round 12 after that of round 2, which the simulator rates 2% to 12% worse. I expected the lighter
penalty to restore the order of those two in the hard form. It did not, since without any penalty the models rate them
0.001 and -0.0002 apart, where the simulator has 0.006 and 0.014. With 20,000 rows the bottleneck is the models' accuracy,
and neither change was kept.

# A reference check from a log alone

Commit 9751a60 removed this check. It ended below the best operator in 3 of 10 nights and needed a public log, which the
[fleet check](site-policies.md) does not. The two were not compared on the same candidates.

## Problem

The gate needs a score, and most alliances have no simulator. The target was to refuse every planted policy that the
simulator rates 20% worse. **It is not met**: `docs/reference-check.md` of 8f6ed58 has the
last counts. The base policies used for tuning came from earlier learners.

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

## What the second design achieved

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


## Fourth design: the log's envelope (commits 98af215 and 238653f)

Tuning used seeds 1 to 3 of both forms: 186 policies at 20%, of which the second design refused 155, missing 24 in the
hard form and 7 in the standard form. To count the cost of strictness, each design also gated the 24 candidates that a
simulator-gated night had produced on each fleet. A *wrong refusal* is a candidate that the simulator prefers to the best
so far. Each setting ran once, and differences of three policies mean little. Scores are in the simulator's unit.

### Why the second design missed

1. **Wrong roles.** In 4 of 6 hard-form logs, the load itself was inferred to be controlled. The models then had to predict
   the weather, and the reward's error was 3.7 instead of 1.3.
2. **Drift.** I had written that drift was no problem, from rollouts under the logged actions. Under a new policy,
   redundant sensors contradicted each other: the pressure ended about half a standard deviation from its own setpoint.
3. **The gate's arithmetic** in the hard form, as before.
4. **A cliff that the log does not contain.** Splitting the simulator's loss showed that nearly every miss is unmet demand.
   That starts where the pump's capacity is about 1.1 times the flow, and the 0.1% quantile of this ratio in the logs is
   1.06 to 1.15. A model with a reward error of 0.5 (80,000 steps, series input, edge rows oversampled) still rated a
   20% loss there as a gain of 2.7. Accuracy does not help, and only a penalty can refuse these.

### Roles

Largest influence on a true disturbance, and smallest on a controlled observation, over six hard-form logs. The threshold
is 0.002.

| Test | Disturbance | Controlled |
|---|---|---|
| The learner's | 0.0142 | 0.0008 |
| Held-out blocks throughout the log | 0.0234 | 0.0043 |
| ... less two standard errors | 0.0003 | 0 |
| Four times the training | 0.1087 | 0 |
| Actions less their moving average, rate 0.2 | 0.0153 | 0.0121 |
| **Changes of the actions** | 0.0022 | 0.0145, but 0 and 0.0069 in one log |

A mixed log has a constant margin for each operator, which looks like an unexpected action and correlates with the plant's
climate. A site has one operator and the fleet votes, so the learner does not suffer from it. With changes and a majority of
three rotations, 56 of the 57 roles in the three tuning logs were right.

### Models

The estimated gain over the night on standard seed 2 shows the instability best. The truth is 14.9.

| Model | Estimate |
|---|---|
| Plain network | 8.8 |
| With a linear map | 28.3 |
| With whitening too, as at the sites | -7.5 |
| ... and the sites' memory | -1.7 |
| ... or a series input | -76.6 |
| Plain network, noise on the controlled inputs | 15.2 |
| **Linear map and noise** | 12.2 |

I expected the sites' model to transfer. It has the lowest one-step error, but it relies on staying near the log, which
the sites enforce and a check cannot. Noise teaches the model to return to consistent states. The linear map was kept
because without it the hard form's echo sensors still drifted. Replaying the logged errors, and chaining the short
segments by nearest neighbours, changed nothing measurable. A separate reward network on whitened inputs had 10 to 12
misses, against 13 for a shared one with twice the wrong refusals.

Averages of past actions were neutral on heating (12 misses either way, 12 wrong refusals against 8). On the `district`
task, whose transport delay is hours, they took the misses from 4 of 8 to none, and they were kept. Averages of past
observations as well gave 16 misses on heating.

### Offset

The third design subtracted the 95% quantile of the reward, which left good policies near 0, where a relative gate permits
nothing. The offset now leaves the logged mean at 3 standard deviations of the unexplained reward. It changes nothing
where the mean is smaller than that, or where episodes terminate: a test with a reward of 1 per step scored 0.

| Standard deviations | No offset | 4 | **3** | 2.5 |
|---|---|---|---|---|
| Misses, at penalty weight 4 | 35 | 20 | 18 | 16 |
| Wrong refusals | 0 | 2 | 7 | 9 |

### Penalty

The quantile network sees the sensors that echo the setpoint, so it calls any slow drift supported. A plot of pressure
against required pressure showed planted policies far outside the log that it rated as inside. Hence the convex hull in
each plane of two variables. Each row has its best weight, on the same rollouts with the true roles:

| Penalty | Misses | Wrong refusals |
|---|---|---|
| None | 36 | 0 |
| Quantile network | 17 | 14 |
| ... trained on noisy sensors | 16 | 9 |
| ... given the disturbances only | 18 | 0 |
| Spread of the members (four fleets; the quantile network had 11 and 14 there) | 13 | 74 |
| Hull, weighted by each edge's sharpness, planes with an action | 16 | 3 |
| ... in units of the reward's deviation under the same disturbances | 14 | 0 |
| Hull, all planes, weighted also by the reward's correlation with the edge | 12 | 11 |
| The best sum of two of about 70 such measures | 13 | 0 |

Squared excesses were worse than linear ones, and a limit on the excess made no difference. The hull needs no training, and
it replaced the quantile network. The final design, with the three-seed heating set and four other tasks at seed 1
(`district`, `building`, `reactor`, `pendulum`; the second design missed 14 of their 35):

| Weight | 0 | 4 | **6** | 8 | 12 | 16 |
|---|---|---|---|---|---|---|
| Heating misses, of 186 | 37 | 17 | 12 | 12 | 13 | 15 |
| Heating wrong refusals, of 138 | 0 | 5 | 12 | 28 | 45 | 61 |
| Other misses, of 35 | 15 | 8 | 5 | 5 | 5 | 3 |

### Untuned seeds

The learner changed after the tuning (commit ff659dd), and the heating bases here come from the new one. Both designs scored
the same planted policies.

| Refused at 20% (at 5%) | Second design | Fourth design |
|---|---|---|
| Standard, seeds 7 and 8, of 72 (89) | 61 (52) | 66 (60) |
| Hard, seed 7, of 27 (29) | 24 (16) | 27 (20) |
| Hard, seed 8, of 27 (29) | 23 (17) | 19 (11) |
| Six other tasks, seed 7, of 59 (59) | 46 (37) | 52 (45) |

The gain is far smaller than in tuning: 164 of 185 against 154. Hard seed 8 and Pendulum (0 of 4 against 3) got worse. With
the earlier learner, nights gated by the second design had ended at -115.3 and -101.6 (standard) and at -129.7 and -112.8
(hard). The fourth gives -120.2, -102.6, -118.5 and -119.9 with the new learner, so it is not clearly the better gate. It was
kept for its refusals.

Hard seed 8 has cautious operators: the delivered temperature is never within 7.7 K of the required one. The learned bases lie
about ten times as far outside its envelope as on hard seed 2, and lose 38 to 51 points to the penalty, so that a damaged policy
gains by being nearer. Its night refused nothing and was at -119.9 after 5 rounds, against -105.7, which points to the choice
of the first policy. Declaring the true roles gave 21 refusals, and weights from 0 to 6 gave 18 to 21, so neither is the
whole cause. A limit on the excess was removed because it did nothing in tuning; it was not tried here.

### With the final learner

The same check on bases from the learner of 9e4af86 refuses 156 of 186 at 20%, against 164 of 185. Of ten nights that it gated,
three ended below the best operator, against one (`battery` fell from 1,198 to 1,106 and Pendulum from -150.6 to -155.7, while hard
seed 8 rose from -119.9 to -111.9). Each is one run, and the check's code did not change, so the earlier figures were partly luck.

### What remains

No weight refuses all, and no penalty on distance can. The ceiling runs well beyond the logged margins without harm. A
slightly lower pressure costs it 20%, and so does a damaged ceiling that is *nearer* to the log. A second simulator with
its cliff a little farther out would write nearly the same log and rate the first of these as an improvement. Half of the
tuning misses have the ceiling as their base.

`building` fails for another reason. Its model gets the indoor temperature right, but credits a policy that heats less
with a 19% saving of energy, where the truth is 5%. The log is closed-loop, with a noisy sensor and a hidden wall
temperature, which biases a one-step regression. Slow averages of the observations reduced the false gain only from 24% to
between 12% and 20%. Training on rollouts of several steps is the untried remedy.

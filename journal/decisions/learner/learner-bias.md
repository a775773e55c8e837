# Where the learner's bias came from

Figures are normalized scores (0 at the best operator, 100 at the oracle policy) of the last policy of a run **without any
check**, from single runs on seeds 0 to 3. Unless stated, a fleet has 12 to 24 sites and a run 20 rounds. Repeats differ by about 3
on `standard` and `district`, by 10 on `district-held`, and by 20 on `hard` before its fixes. The code changed between tables, so compare
only within a row. Commit a5db647 has the alternatives behind environment variables, and 8f6ed58 the old learner.

## The problem

The old learner needed the reference check to pick its start and to hide its declines. Without it (30 rounds), it scored 55 and 8 on
`standard`, -3 and -96 on `hard`, 55 and 35 on `district`, 21 and -2 with held setpoints, -102 on `building`, 19 on an alliance with
100-fold sizes (91 with equal sizes), and -200 on the realistic alliance.

A first sweep changed 29 numbers and switches one at a time on a cleaned-up learner. None cured `hard`, `district-held` or `battery`, so the
causes were structural.

## True gradients

A script, since removed, compared the ensemble's action gradients with finite differences on held-out plants. We did not
replace the model, the critic and the merge by the truth one at a time, since the simulators have hidden state that rollouts cannot hold.

| Case and action | Correlation | Mean / magnitude, true | Estimated |
|---|---|---|---|
| `district`, supply | -0.24 | 0.07 | -0.86 |
| `district`, pressure | 0.41 | 0.27 | 0.33 |
| `district-held`, supply, pressure, charge | -0.04, 0.00, 0.02 | | |
| The same after the fixes below | -0.04, 0.54, 0.04 | 0.22, 0.23, 0.15 | -0.83, -0.19, -0.25 |

With held setpoints the gradients held no information, which pointed at the models' inputs. The supply's gradient is still biased downward.
Held-out plants run short of flow in 2 to 4% of the peak steps, and our reading, not tested, is that the logs hardly show those steps.

## Causes and what each fix gained

| Cause | Fix | Before | After |
|---|---|---|---|
| The median operator is a poor start, and gaps between operators' data trap the policy | Rank operators by integrating the critics between their actions (with momentum and a weaker return) | `building` -34, `battery` -27 | -6, 21 |
| Logged moving averages held commands, and the rollouts' held effective actions; the time input made rollouts extrapolate from one season; the range penalty was in units of the reward's spread, which total cost inflates | All three together | `district` 49, held -21, `hard` -13 | 66, 12, 35 |
| | No time input, by itself | `district` 49 | 56 |
| | The penalty in units of the action gradient, by itself | `hard` -13, held -21 | 8, -11 |
| An action's deviation from the rule is a weak, nonlinear direction of the inputs | The behavior model's means as inputs | `hard` 38, held 12, `building` -34 | 53, 17, -10 |
| Derivatives through whole rollouts were mostly noise: the critic explained 0 to 40% of them | Bootstrap with lambda 0.9 | `hard`, four seeds: 32, 32, 53, 45 | 65, 41, 54, 51 |
| With held setpoints, cloning copies the last action from a sensor | Start cloning from the open-loop mean | held -111, -113; field -2013, -2145 | 14, -15; -84, -630 |
| Cooler designs look like better operators | No preference among unlike plants | field -591, -46 | -38, -12 |
| Unlike plants decided for each other | State weight exponent 7 instead of 2.5, and a faster return | field -38, -12 | -10, -9 |
| White noise gives wide action support, but a lasting shift moves slow states off the data, where all models err alike | The standard error grows with the state distance, and steps toward the logs keep their weight | A test task passed its optimum (cost 0.7) and ended at 12.5 | Within the test's limits |
| Returning every unsupported action erased feedback | A tolerance that grows with the policy's mean support | `battery` 31, `building` -10 | 68, 7 |
| Sizes | Scaling by each site's size | alliance with sizes 19 (old learner) | 81 |

## The lower bound

The old bound shrank each gradient toward 0. That only slows the approach to the same biased point, and removing it changed nothing. The new
one is the gradient of a bound whose width grows with the distance from the logged actions, so it moves the point itself.

| `pessimism` | 0 | 0.3 | 0.5 | 1 | 1.5 |
|---|---|---|---|---|---|
| `hard`, 12 sites, seed 1 | -14 | 10 | | 26 | |
| `district-held`, 12 sites, seeds 0 and 1 | 14, 10 | 16, 26 | | 6, 31 | |
| `building` | -29 | -35 | | -65 | |
| `district` and held, 60 sites | 71, 38 | | 70, 41 | | 61, 29 |
| `standard`, 40 sites | 64 | | 62 | | 58 |

It protects some small fleets, and costs large ones a point or two. The standard error is informative for `district`'s pressure: a step along the
estimate gains -0.23, 0.11, 0.71 and 0.81 of a perfect step at under 0.5, 1, 2 and 4 standard errors. It does not see the supply's shared bias.

## Diagnosis

The old trust compared critics at the policy's actions, weighted by support, so the best supported minority was the majority. Now each site uploads a
critic of its own logged actions, and every site that varies the action has one vote on its sign. The fraction of contradicted states was 0.71 to 1 for
wrong meters, at most 0.4 for honest sites on `standard`, 0.65 on the field form, and 0.78 on Pendulum. So the threshold rises with the median site's
fraction. Counting only peers at shared actions failed: the faulty sites there confirmed each other (0.33).

Drifts and steps come from per-period gains of a reward model: 0.31 to 0.88 for ten of twelve faulty sites, and at most 0.09 for honest ones. The model must
not have the time input, which absorbs them. A constant gain error is invisible, because uploads no longer hold the cost level. It was harmless (55 against 47).

## Deleted

Twin critics and models, precision weights, trust records, momentum, adaptive step gains, the step search, the margin trial, the extrapolation correction, the
reward baseline, per-action sensor masks, warm-up rounds and all 20 switches. They were removed together. Of those tried again, momentum, the extrapolation
correction and the masks stayed within the noise.

## Wrong guesses

- Robust averaging should ignore the few plants near a cliff, and so bias the policy toward it. Lifting the limits gave 68 and 38 against 70 and 41 on 60 sites, and -79
  against -46 on the field form.
- Support should be joint in state and action. Among alike plants it pulled the policy toward a different operator in each state (`battery` about -40), so it is joint only
  among unlike ones.
- No gain: twice the dynamics steps, three times the critic steps, averaging model weights, skipping a segment's first rows, a heavier reward loss, a separate step
  for the mean gradient, and weighting the policy's fit by the damping.
- Lambda 0.98 and step size 1.2 each gain 6 on `standard`, and lose 13 and 8 with held setpoints. A penalty margin of 3% gains 4 there, but the margin is what protects `tank`.
- Pendulum fell from 60 to about 20, where 100 is a 5% gain, and we did not find why. `building` and `mill` still decline after an early peak.

## The last tuning step

Commit 04940a9 combined changes that had each looked good or neutral alone: state weight exponent 5, a support tolerance of 4, a start up to 7 deviations from the median,
and a higher flag threshold. We did not run them together first. On plants of unlike design with no constants to say so, the start took the coolest plants' setpoints and never
returned: -1209 against 18. We went back to 2.5, 2 and 4, and lowered the threshold, after also seeing seeds 300 to 319.

| | Unlike designs, seed 0 | Dominant wrong meters, 12 and 24 sites | `standard` | `field` | `district-60` | Held | `battery` |
|---|---|---|---|---|---|---|---|
| 04940a9 | -1209 | 8, 28 | 74 | 5 | 75 | 34 | 71 |
| 5343087 | 9 | 34, 48 | 71 | -15 | 72 | 29 | 57 |

We chose the better worst cases. An exponent of 6 among unlike plants only, as in 9358d59, may restore `field`; it was not measured at 120 sites.

## Speed

`pessimist local` on `standard` with 120 sites and 32 idle cores, seed 300, in three alternating runs. 8f6ed58 took 130, 112 and 102 s and scored 76. Commit 5978276's learner with
`--rounds 14 --settings '{"step_size": 1}'` took 82, 77 and 69 s, site policies included, and scored 69. Equal quality in half the time was not reached.

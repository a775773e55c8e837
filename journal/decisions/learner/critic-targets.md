# What the critics learn from

This entry describes the learner of 8f6ed58. [learner-bias.md](learner-bias.md) says what replaced it.

All figures in the learning entries are single tuning runs on seeds 0 to 9, as avoidable cost on held-out weather (lower
is better). Repeats differ by about 0.4, so smaller differences mean nothing. The code changed between sweeps, so compare
only within a row. Rows marked * used the first evaluation, with a 96-step warm-up, which scores about 1 lower. The
"independent" tasks, such as the battery and the reservoir, are the simulators in `benchmarks/tasks`.

## Problem

A model-free prototype, which is not in this repository, trained twin critics on 12-step returns. It beat the best operator
by 1 to 2%, but not the best single-site learner. Returns varied by tens with the weather, and advantages by tenths, so the
critics mostly fitted noise.

We did not port that recipe. We went straight to targets that hold the weather fixed: each site fits a dynamics model,
replays its logged disturbances under the global policy, and differentiates the return. The critic is then a regression
on slopes. So there is no like-for-like figure for the model-free critic on this simulator.

## Diagnosis

The useful tool was a table of cost, actions and unmet demand by load, beside the ceiling's, with plots of single days. We
also swapped the ceiling's action in, one dimension at a time. It showed five separate faults.

| Symptom | Cause | Fix | Before | After |
|---|---|---|---|---|
| The policy discharged the tank forever | A smooth model misses the empty tank | Effective actions (`saturation.rs`) | 129.6* | 118.6*, with a doubled step |
| The tank stayed empty on cold days | The exact derivative at an empty tank is flat: a small charge is spent in the next step | The bound counts only while the slope points into it | 107.8* | 107.1* |
| No price arbitrage above the boiler's capacity | At a discount of 0.995, heat bought five hours early really is a loss. The score is undiscounted. | `horizon_factor` 4 | 117.1 | 115.5 |
| Tens of points lost in rare episodes | Feedback ran away off the data | See [ensemble-merge.md](ensemble-merge.md) | | |
| The supply temperature oscillated at high load | Hidden pipe state | See [dynamics-model.md](dynamics-model.md) | | |

A factor of 20 gave 115.2 on the standard form. On the hard form 10 gave 113.5 against 111.3 for 2, because a long horizon
also sums more model error. The default is 3.

## Rollouts

| Change | Result |
|---|---|
| Exploration noise correlation 0 / 0.8 / 0.95 | 108.6* / 108.9* / 108.2* |
| Noise 0.15 instead of 0.4 deviations | 108.8* against 107.1*, with collapsed episodes |
| Noise 0.9 | Heating 109.7 against 110.5 to 111.1, but the building task fell from -26 to -33. The default is 0.3. |
| 256 rollouts of 64 steps instead of 64 of 256 | 108.3* against 108.4* |
| Twice the rollouts and 2.7 times the critic steps | 111.9* against 108.9* at first, later 108.2* against 108.4* |
| Noise on the critic's inputs 0 / 0.1 / 0.25 | 108.2* / 107.1* / 107.0* |

The last two rows misled us. Better critics were worse because they were sharper at other sites' states, so we smoothed
them with input noise of 0.15 to 0.2. That erased the feedback that the independent tasks need (battery 1133 against 1188
at 0.03; its best operator has 1109). The default is 0.04.

## Terminal states

On Hopper (best operator 2591), a network that predicts the value's derivatives failed: without the gate the return fell
from 2840 to about 600 and stayed there. A derivative does not feel the jump at a fall. Differentiating a learned value
after about ten model steps dipped to 1200 and then reached 3290. On heating that choice cost 1.0*, because the weather
dominates the value. So each site chooses by its data: the value's gradient if it has terminals or no disturbances.

An extra penalty on termination, of 2 to 100 times the logged value, only made the dip shallower. With the gate on, no
penalty and a long horizon did best (3119, against 2861 to 2945), so it was removed; commit da2926d has it. The gate
refuses the dip, and a 20-episode check is noisy, so about half of Hopper's rounds are refused.

A reservoir task had a failure that few logs showed, and its critics drained the tank. Rollouts now pay for leaving the
fleet's logged range. That helped only once the penalty began 10% inside the range (-2% to 57% of the headroom), since the
edge of the data was the cliff. No fixed margin suited every task:

| Margin | Heating | Hard form | Independent district task (operator -29,840) | Hopper |
|---|---|---|---|---|
| None, or under 2% | 110.0 | 110.8, 111.8 | -30,443 | 3095 |
| 10% | 111.2 | 116.3, 119.2 | -29,353 | 2636 |
| Up to 10%, but excluding at most 0.5% of the site's rows | 110.6 | 111.2, 112.8 | -29,239 | no margin |
| The same with 2% | | not run, 113.9 | -29,197 | no margin |

We chose the third row: it costs our own fleet about 0.6, and keeps the other district task above its operators. Observations
that saturate have no margin (it cost a battery task all of its gain), and neither do tasks without disturbances.

## Stale curvature

The figures here are costs above the ceiling on 30 sites, from single runs on tuning seeds 0 and 1.

Without the reference check a night converged slowly, and ended about 0.8 behind. We blamed the margin, since removing it
cured both. Narrowing the margin to what no group of sites has logged seemed to work in a prototype, but not in the real
implementation (commit 780fe58). The prototype differed only in round 1, where a site knows only its own range and so
penalizes more. That round's curvature stayed in the critics for tens of rounds, and divided every step.

| Change | Round 4 of 8 | Round 8 of 8 | Round 40 of 40 |
|---|---|---|---|
| None, without the check | | | 4.73, 4.42 |
| The narrower margin, from round 2 | 24.6 | 18.8 | 4.85, 5.95 |
| No margin in round 1 | 19.7 | 11.6 | |
| A new value network in round 2 | 24.9 | 18.6 | |
| **Curvature outputs reset in each round** | 19.5 | 11.7 | 4.09, 4.17 |

The 8-round runs all had the narrower margin. With the check, the reset
changes the final cost by no more than the noise (3.85 and 3.52 against 3.74 and 3.86). Resetting more did not help: the whole
output layer gave 4.05 and 3.78, and a new network in each round 4.12 and 4.35. Either would also leave a site that stops
early with nothing to upload.

## Whitened critics, and the rollouts' noise

The hard form peaks in mid-run and then loses about 1. Its slopes depend on small differences between large temperatures, so we
expected the whitening that helped the dynamics models to help the critics. It did the opposite (commit 350f49a):

| Change | Standard, seeds 0 and 1 | Hard, seed 0 |
|---|---|---|
| None | 3.76, 3.38 | 5.89 |
| Whitened inputs, floor 0.02 | 4.22, 4.19 | 6.29 |
| Floor 0.003 and half the jitter | 4.45, 4.29 | 6.71 |
| Rollout noise 0.8 deviations instead of 0.3 | | 7.11 |
| Noise 0.1 | 3.96, 4.65 | 4.86 |
| Noise 0.04 | 4.06, 3.87 | 5.21 |
| Noise 0.12, with correlation 0.7 | 3.87, 3.82 | 6.01 |

Less noise looked like the cure on hard seed 0, but hard seed 1 stayed at 6.0 to 6.3, and the district task fell from 41% of
its headroom to 25%. The late decline is not explained. The release rule hides it, since the best version is released.

# Why small fleets stalled or ran away

Scores are 0 at the best operator and 100 at the ceiling, from single runs of 30 rounds without a check. Brackets hold the peak of rounds 10, 20 and 30. Heating fleets have 12 sites and `--scale 0.1`,
and are scored on 720 episodes. **All seeds here are tuning seeds**, and differences under 5 are noise. `absent` is seed 31007 of `poor-exploring --absent 3`.

## The problem

`hard` declined after its peak, and a fleet without three honest sites stayed below its best operator. Replacing one setpoint at a time by the ceiling's showed three causes:

- In `absent`, the pressure was worth 43 points. It stayed 0.44 bar above the required one, where the ceiling keeps 0.09. The merge shrank the gradients of distant sites, so their median was 0 wherever one site was much nearer than the rest.
- In `hard`, the tank was worth 32 points. Its value had to pass through the value network, about ten steps in each round.
- In `hard` seed 0, the fleet took the return temperature for a disturbance. It responds only near the required supply, so three sites measured a partial R-squared of 0.04 to 0.06, and nine at most 0.002.
  The rollouts then replayed it, and did not show the runaway. That explains why every small change redrew this seed, between -949 and 41.

## The merge and the lambdas

| Change | `hard` 0 | `hard` 1 | `hard` 3 | `standard` 2 | `standard` 7100 | `absent` |
|---|---|---|---|---|---|---|
| None | 23 (41) | 9 (27) | 21 (41) | 56 | 58 | -23 |
| No shrinking, noise of 0.1 on all sensors, lambda 0.8 (**A**) | 31 (47) | 33 | | 57 | 56 | -44 (-8) |
| A with lambda 0.9, and the nearest sites can reverse a step | -237 | 27 (35) | 25 (42) | 58 | 71 | 29 |
| That with lambda 0.8, and three passes of the value network in each round | 13 (39) | 16 (32) | 10 (35) | 62 | 65 | 28 |
| The same with one pass, and lambda 0.99 for a storage level | 30 (37) | 28 (37) | 34 | 64 | 72 | 35 |
| That, but the nearest sites can only stop a step (**B**) | -91 | 34 (40) | 37 | 59 | 71 | 38 |
| B with the return temperature as a controlled observation | 54 | | | | | |
| B without the noise | | 7 (36) | 38 | 62 | 69 | 28 |
| B without the noise, with lambda 0.9 | | -6 (38) | 34 (40) | 62 | 70 | 26 |
| **Chosen:** B with the new roles, noise only on redundant sensors, lambda 0.85 and a quarter of the policy's steps | 59 | 29 (43) | 36 | 59 | 69 | 31 |

Without shrinking and without a veto, distant sites led `absent` over the limit, with 50 times the unmet demand. A veto that only stops gains as much as one that reverses, and it keeps the promise that one
site cannot move the gradient outside the range of the others' and 0.

## The noise

| Change | `building` | `battery` | `reactor` | `mill` | `tank` | `greenhouse` | `crane` | `district` |
|---|---|---|---|---|---|---|---|---|
| None | -51 (-35) | 49 | 23 (29) | 48 (61) | 59 | 29 | 75 | 55 |
| B | -86 (-25) | 63 | 6 (16) | 37 (59) | 50 | 27 | -60 (22) | 60 |
| B without the noise, with lambda 0.9 (**C**) | -50 (-30) | 60 | 22 (29) | 51 (62) | 58 | 29 | 75 | 56 (64) |
| C with noise of 0.05 on all sensors, falling with the step | | | | 51 (61) | | | 61 | |
| C without the range penalty and the pessimism | -56 (-22) | | | 23 (45) | | | | 27 |
| C without perturbed states, and with half the exploration noise | -47 (-36) | | | 39 (56) | | | | 54 (61) |
| C with 300 steps for the policy | -53 (-32) | | | 54 (60) | | | | 59 (63) |
| C with 500 steps, `pessimism` 1.2 and lambda 0.8 | -61 (-30) | | | 24 (39) | | | | 53 |
| C with 500 steps and lambda 0.97 | -49 | | | 47 (57) | | | | 62 |
| **Chosen** | -46 (-20) | 59 | 21 (26) | 55 (62) | 52 | 28 | 72 | 62 |

Noise on every sensor was the earlier lead. It ends the oscillation of `hard`, but ruins the tasks that need strong feedback. The chosen noise is confined to the directions in which the sensors hardly vary, and falls with the step.

## Slow hidden state

`building` declined under every setting above. Its wall has a time constant of 53 steps, and the dynamics model's slowest average of a sensor had 7. The likely cause is that the model missed the later cost of a cool night.
It now has a third average, at a rate of 0.025. No other rate was tried.

| Dynamics model | `building` 0 | 52000 | `reactor` 0 | 52000 | `battery` | `mill` | `tank` | `greenhouse` | `crane` | `district` |
|---|---|---|---|---|---|---|---|---|---|---|
| Two averages | -46 (-20) | -24 (-16) | 21 (26) | -4 (6) | 59 | 55 (62) | 52 | 28 | 72 | 62 |
| **Three** | -2 | -15 (-9) | 4 (19) | 9 (13) | 60 | 53 (60) | 56 | 29 | 71 | 58 |

| Dynamics model | `hard` 1 | `standard` 2 | `standard` 7100 | `absent` | `absent`, seeds 52000 to 52002 |
|---|---|---|---|---|---|
| Two averages | 29 (43) | 59 | 69 | 31 | 42, 47, 45 |
| **Three** | 35 (40) | 66 | 53 | 43 | 40, 50, 49 |

The loss on seed 7100 was not traced. With two averages, `absent` also scored 46, 53 and 21 on seeds 52003 to 52005, and `field` with 12 sites and no declared constraint rose from 14 to 23 on seed 1.

## The file without a context

A relative policy runs at its limits, so half of an imitation's errors violate one. These are `field` fleets after five rounds: seeds 8811, 0 and 1 with 6 sites, and seed 0 with 12.

| Weight of an error to the safe side | Noise on sensors; on constants | 8811 | 0 | 1 | 0, 12 sites |
|---|---|---|---|---|---|
| 1 | 0.5; 0.1 | -155 | | | -95 |
| 0.1 | 0.5; 0.1 | -33 | | | -30 |
| 0.03 | 0.5; 0.1 | -18 | | | 6 |
| 0.03 | 0.5; 0.03 | 6 | 30 | 24 | -62 |
| 0.03 | 0.35; 0.1 | 9 | 29 | 30 | |
| **0.03** | **0.35; 0.03** | 17 | 32 | 31 | 11 |
| 0.1, after 12 rounds | 0.15; 0.1 | -351 | | | 9 |

With the contexts, these fleets score 34, 56, 52 and 31. Less noise on the constants lets the file show more of each plant's limits.

## New seeds, and the cost

[results.md](../../../docs/results.md) has the scores on new seeds. The two `field` fleets of 12 sites score 22 and 8, and 28 and 7 before these changes and the constraint critic's.
At 120 sites the changes gain nothing on `standard`. `compare --no-check` ran alternately on seeds 52100 to 52102, in development builds on 32 idle cores:

| Build | Scores | CPU seconds |
|---|---|---|
| ec42743 | 66, 69, 69 | 1,507, 1,342, 1,332 |
| f4c58443 | 59, 67, 70 | 1,668, 1,647, 1,568 |

So a night costs about 20% more than in 0.3.0. By its operation count, the dynamics model's fit is the largest part.

With one matrix product for all components, evaluating a building's upload for a roster of 15,000 takes 0.44 ms on a busy machine. The cluster's profile had 1.2 ms before, including the evaluator.
In the same test, the merge took 0.9 to 1.2 CPU seconds. The policy's fit and the imitation took 0.12 s each of that, and the former now has a quarter of its steps.

## Wrong guesses

- The decline is a return to a too cautious equilibrium, so less caution would end it. It made `mill` and `district` far worse. More caution did too.
- More accurate values would help. They lost 17 points on `hard`.
- `field` would gain from a wider range around the origins, or from a site's own tank. Eight standard deviations instead of 2.5 gained 1 to 2 points, and 20 for the anchored policy nothing.

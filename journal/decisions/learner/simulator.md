# The heating simulator and its operators

## Problem

Every quality figure rests on this simulator, so it must be at least as hard as the C++ prototype that the method was
first tried on, plausible to a heating engineer, and fast enough for hundreds of 120-site nights. The prototype is not in
this repository, so its figures below cannot be reproduced from it.

## Check against real networks

The dynamics are the prototype's. The right-hand column gives typical published or measured values.

| Quantity | Simulator | Real networks | Verdict |
|---|---|---|---|
| Supply, return | 60 to 115 °C, about 37 to 55 °C | 65 to 115 °C, 35 to 55 °C | Fits |
| Heat loss | 3 to 6% of design load, so about 7 to 15% of the mean load | 10 to 20% of sales | The good end |
| Delay | 15 to 45 min at design flow, up to 3.75 h at minimum flow | 1.4 to 4.6 h for 5 km | A network of 1 to 3 km |
| Storage | 0.5 to 1.2 h of design load | A few hours at small plants | Small, but in range at mean load |
| Ramps | A quadratic cost | Limits of 5 to 15 K/h | Differs: the ceiling ramps at over 20 K/h on summer nights |

A ramp limit would lower the ceiling and leave the operators alone, so it would make the headroom target easier. I kept
the cost.

One flaw was fixed. Below a flow of 0.2 the prototype moved water through the pipe at 0.2 but charged only for the
customers' flow, which made heat from nothing. The bypass now pays for the heat that it carries. I expected this to explain
the ceiling's large summer temperature swings. It did not: the ceiling's cost moved by 0.03 and the best operator's by 0.003.
The swings are price arbitrage with the pipe as storage.

## Operators

The prototype drew each of a skilled operator's parameters independently. Here each also has a speciality, for which it
draws from the better part of the range. That can only strengthen the best plant. Avoidable cost over all 120 plants on
seeds 0, 1 and 2, with the 96-step warm-up then in use:

| Operators | Best | Median skilled |
|---|---|---|
| Prototype, seeds 0 and 1 (its own random plants) | 117.7, 111.9 | 126.7, 120.0 |
| Its ranges in this simulator | 117.9, 115.9, 119.1 | 123.6, 125.3, 128.2 |
| With specialities (chosen) | 115.1, 115.1, 118.2 | 123.1, 121.1, 125.0 |

I considered giving the other two setpoints only the worse part of their ranges, to keep the prototype's marginal
distributions. No operator would then be good at everything, which weakens the baseline, so I did not try it.

## Logs

A continuous log at scale 0.01 would cover five days of one season, and small fleets would test seasonal extrapolation
instead of the method. Each loop is therefore up to 24 segments spread over two years, at every scale.

A Byzantine site's sign flip comes from its logged rewards, not from editing its upload. The scenario then also works through
`pessimist local` and with any learner. Only the false claims of scale and support need the in-process harness.

## Outside tasks

Pendulum's best operator is the textbook controller. In a NumPy copy of the dynamics it returned -152 and value iteration on
a 161 x 161 grid returned -141, so the headroom is about 11.

For Hopper I first took skilled operators from checkpoints that returned 1,400 to 2,400 during their random search. Without
the search's perturbations the best of them returned 3,073, as much as the fully trained policy. Before any learner had run,
I made that fleet `hopper-expert` and gave `hopper` earlier checkpoints, the best of which returns 2,591 (both on seed 0).
Both are reported.

## Frozen

The simulator, operators, evaluation and ceiling are frozen at commit 64b3c4a. The test
`baselines_of_the_default_fleet_are_frozen` fails if they move. The logs have not changed since eeb7537.

# The ceiling

## Problem

Quality is a share of the headroom between the best plant and a strong controller, so a wrong ceiling makes every figure
wrong. Four times more optimisation must add under 5% of the headroom, and `evaluate` must stay quick.

## Method

A 3 x 128 network on the standard form's observations is trained by backpropagation through time, on 256 episodes a step.
The dynamics are generic over their scalar type. The backward pass runs the same functions on dual numbers, so there is no
second copy of the simulator to drift, and a test compares the gradient with finite differences. That test first failed by
2.4% with ReLU layers, whose kinks the differences cross. With tanh layers it passes at the same tolerance.

## The optimiser found two flaws in the evaluation

An episode had 96 unscored steps, then 288 scored ones. All figures are avoidable costs on the fleet of seed 0. The last column
scores the same controller after 960 unscored steps, where the initial state no longer matters.

| Training objective | Steps | Cost | After 960 steps |
|---|---|---|---|
| Best operator, for comparison | | 115.1 | 116.1 |
| The scored steps | 400 | 101.3 | |
| The scored steps | 2,000 | 94.5 | 107.8 |
| All steps | 1,500 | 103.2 | 105.8 |
| All steps | 3,000 | 102.6 | 105.9 |

The jump to 94.5 was too good. I first suspected the pipe model at low flow, and was wrong (simulator.md). A plot of the
setpoints showed the cause. The network has no memory, but it recognised the initial state, held the pipe 40 K too hot and
the tank full until about step 96, and then spent that heat. Counting all steps removed this. The remaining gain from more
training was still false, as the last column shows. My explanation, which I did not plot, is the mirror image: storage
emptied before the episode's end.

Two changes followed. The last 192 steps of a training episode only look ahead: their costs count, but their decisions
contribute no parameter gradient. And the unscored part is now a whole day, since 96 steps had also flattered the best operator
by 1. I did not measure the two separately. With both, the headroom no longer depends on the warm-up:

| Headroom over the best operator | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| 288 unscored steps | 11.7 | 10.8 | 11.2 |
| 960 unscored steps | 11.5 | 10.7 | 11.4 |

## Convergence

| `train_ceiling` arguments | Core-minutes | Seed 0 | Seed 1 | Seed 2 | Added headroom |
|---|---|---|---|---|---|
| `--iterations 1500` (embedded) | 19 | 104.29 | 105.03 | 108.91 | |
| `--iterations 6000` | 81 | 104.02 | 104.80 | 108.65 | 2.3%, 2.2%, 2.3% |
| `--iterations 6000 --fleet-seed 0` | | 103.89 | | | 3.4% |

Training for each fleet inside `generate` would have cost the demo 10 minutes on 2 cores. The last row shows that even four
times that effort on the fleet's own 120 plants adds little, so one controller, trained on random plants, is embedded in the
crate. On a fleet of a few plants a controller trained for just those would gain more, so there the ceiling is a lower bound.
It is also not retrained when an experiment changes the plants' costs.

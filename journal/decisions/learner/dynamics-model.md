# The sites' dynamics and behavior models

This entry describes the learner of 8f6ed58. [learner-bias.md](learner-bias.md) says what replaced it.

The figures follow the conventions of [critic-targets.md](critic-targets.md).

## Hidden state

Running 80 rounds instead of 40 gained nothing (109.0* against 108.7*), and a wider policy lost (110.1*). So the fixed
point was biased, and the optimizer was not the limit. At high load the model has to cancel two large terms: heat put into
the pipe now, and less flow later. Two of the pipe's three volumes have no sensor.

One-step error of the delivered temperature at one site, in fleet deviations:

| Inputs | Error |
|---|---|
| Observations and actions | 0.0033 |
| Whitened | 0.0031 |
| With the previous observations | 0.0021 |
| With three averages of past actions, whitened | 0.0028 |
| With the previous observations, whitened | 0.0006 |
| And a slow average of the observations | 0.0004 |

Memory and whitening work only together, because the information is in differences of nearly equal columns. In a night,
the slow average with stronger whitening gave 117.9 against 118.9. A whitening floor of 0.03 was later as good as 0.005
(109.7 against 110.3), and small logs need 0.1, so the floor is 0.02 or 200 over the row count.

We removed the averages of past actions after one sweep (111.0* without, 112.6* with). An independent district heating task
with a true transport delay of 1 to 3 hours then decayed after round 3 (-29,726 against -29,360 with them), so they are back.

## Training

| Change | Result |
|---|---|
| 200 / 500 / 1,200 steps a round | 119.2 / 118.9 / 117.1; the default of 800 is a compromise with time |
| Two layers of 96, or three of 64 | 115.5 against 116.2 |
| Weight decay 0.1 / 0.4 | 124.7* / 193.3* against about 109*: the network has to cancel the linear term off the data |
| No linear term | 110.9* against 108.4* |
| No reward baseline | 109.4* against 108.7* |
| Huber limit 5 instead of 1 | 108.4* against 108.7* |
| The row's age as an input | No cost without drift (115.5 against 115.6 at a third of its scale) |

We expected a second-order optimizer to help such small regressions. Adam in the eigenbasis of the gradients (SOAP, commit
0a7bcf9) lowered the reward error from 0.050 to 0.033 at 500 steps. But plain Adam with a higher learning rate reached 0.035
in the same time, so it was removed.

Logs of 2,000 rows overfitted: 150 steps and a whitening floor of 0.1 took a battery task from -15% to 43% of its headroom.
A round now makes at most about eight passes over the log.

## Steps or data?

On heating, the models' accuracy limits the policy. The figures are costs above the ceiling, as in
[ensemble-merge.md](ensemble-merge.md#extrapolated-slopes). Three times the dynamics steps gave 3.33 against 3.73, and four
times every budget gave 2.43 against about 3.35. So we looked for more accuracy in the same time, on one site over 20 rounds:

| Training | Reward error, in thousandths | Time per fit |
|---|---|---|
| Adam, batches of 128 | 35 | 122 ms |
| Three times the steps | 21 | 270 ms |
| SOAP with persistent state, batches of 128 / 512 | 23 / 25 | 336 / 194 ms |
| Rows drawn in proportion to their error | 30 | 173 ms |
| Three layers of 64 | 36 | 96 ms |

None clearly beats more steps of Adam. Letting the twins take turns at one model doubles its steps for nothing, and gave 2.73
against 3.22. It helps a single site at least as much, so it raises the baseline too.

On small noisy logs the same change did harm: district 39% against 46%, reactor 18% against 32%. Their models overfit: the
held-out error of one sensor rose from 0.69 to 0.93 during a night. We expected weight decay, adapted to the gap between
held-out and training error, to cure both. It closed the gap, but it also flattened the cliffs: district 0% with one model,
and 44% against 50% with two. So small logs keep independent twins and no decay. Commit 97db1f2 has the rejected code.

## Validation on small logs

Small noisy logs still overfitted, and their policies declined late in a run. A quarter of the steps cured that, but cost small
heating logs, which have little noise. So each twin now holds out a tenth of a small log, and discards a fit that raises the
error there. Single runs on tuning seeds, of 40 rounds for the tasks and 20 for heating:

| | 800 steps | 200 steps (heating: 300) | 800 steps, validated |
|---|---|---|---|
| `reactor`: headroom, rounds refused | 22%, 16 | 31%, 1 | 32%, 6 |
| `mill`: headroom of the released and the last policy | 41%, 32% | 43%, 40% | 44%, 44% |
| `district` | 42% | 37% | 38% |
| `building` | -22% | -22% | -21% |
| `mill-small` | -21% | | -21% |
| Heating, 24 sites at scale 0.1: cost above the ceiling | 4.80, 4.67 | 5.33, 5.07 | 4.82, 4.21 |
| The same in the hard form | 7.47 | 7.77 | 6.56 |

So overfitting is not what fails on `building` and `mill-small`. On this seed `building` reaches -4% in 20 rounds and -22% in
40, and neither the margin's trial, the step size nor the step search explains the difference.

## Roles and echoes

The hard form once scored 130 to 400 under every setting. The return temperature's influence was 0.0038 against a threshold
of 0.004, so it counted as a disturbance. The behavior model then saw an echo of the supply setpoint and called any drift
supported. Calling a controlled observation a disturbance is far worse than the reverse, so the threshold is now 0.002,
with a lower variance floor (the return temperature measures 0.0056, and true disturbances under 0.0005). The margin is
thin, and declaring roles in `task.toml` avoids the test.

Clocks and tariffs measured up to 0.013 where the operator's action jumps with them, so observations that repeat like a
schedule need 0.05.

Hiding only an action's own echoes, instead of every controlled observation, lets the pressure's model see the flow. It
made no clear difference on the hard form (112.1 and 114.0 against 111.8 and 113.0), and helped the district task (-29,335
against -29,434).

## Imitation

We blamed the action memory for a stalled building task (-32 against -25.4). It had only changed the random stream: five of
six imitation policies scored -95 to -179, and the sixth was luck. Operators' deviations persist and move the state, so a
plain regression reverses their feedback. Removing the predictable part of the deviation (Cochrane-Orcutt) moved the worst
clone from -234 to -44 and the best from -46.5 to -32.7, and the stall went away.

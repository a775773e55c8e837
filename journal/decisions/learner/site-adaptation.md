# Each site trains its own policy

Seeds are below 12, with 12 plants unless stated. Commit 1f04ae8 has the alternatives as `PESSIMIST_TUNE_*` variables.

## The problem

The template's observations do not identify a plant, so one policy cannot know where each plant's constraints bind. Run without safeguards,
the sites' views of it raised violations by 2 points on the independent simulator and by 6.5 on pandapipes.

## Options

An embedding of each site in the global policy would publish each plant's curves, so it was not built. A site instead improves the released policy with its
own model. Cells are normalized scores, or total cost in percent / rise of violations in points, for a first night without safeguards.

| | `standard` (24) | Equal alliance | `field` | Independent | pandapipes |
|---|---|---|---|---|---|
| The global policy | 48 | 32 | -1 | -1.9 / 2.1 | -1.9 / 6.5 |
| Own critic, within 4 deviations of the own log | -112 | -18 | -44 | -1.4 / 0.1 | -1.5 / 0.1 |
| Logs without variation may follow the global policy | -122 | 13 | -1 | -1.6 / 0.1 | -1.5 / 0.2 |
| Every log may | -32 | 25 | -1 | -1.7 / 1.7 | -1.7 / 2.2 |
| The same, with rollouts beyond the support (**chosen**) | 23 | 22 | -5 | -1.8 / 1.1 | -1.6 / 0.5 |

So adaptation costs equal plants with small logs 10 to 25 points, and removes most violations at unlike ones. A stronger anchor gave 43 on `standard`, and
took unlike alliance plants from -5 to -46.

- One model errs outside its states: a test plant passed its optimum by 8 K. Fading its critic with the state distance fixed that, as did
  scaling the anchor by the gradient at the logged actions.
- The anchor pulled a low-pressure plant up by 2.5 bar. Dropping it where the own log opposes it gained 0 to 1.1 points of avoidable cost in twelve fleets.
- A first step of 2 instead of 1 gave outliers (-79 against -9 with a dozen constants).
- Trusting a stale script's own critic wherever its behavior model is imprecise gave -471 on `standard`.
- Without constants, a plant that lacks the remote sensor can still be led over its limit, at up to several times its cost. Only the supervisor protects it.

## Under the supervisor

Those figures rewarded caution, but the supervisor already bounds harm, and the cautious policy lost to "always the minimum". The table has realized avoidable cost in
percent over 112 days without faults, on seed 1, with a night of 8 rounds every 14 days and an early supervisor. Rows add up, and apply to plants that measure every constraint.

| | Field | Independent | Alliance | pandapipes |
|---|---|---|---|---|
| Within 2.5 deviations | -2.8 | -3.2 | -2.6 | -4.9 |
| No range penalty, 8 deviations, less noise, a weaker constraint penalty | -2.6 | -3.9 | -3.4 | -4.5 |
| A weak anchor, no pessimism, 16 deviations, a still weaker penalty | -2.6 | -4.3 | -4.0 | -4.1 |
| Linear extrapolation of the model, shorter steps | -2.7 | -4.6 | -4.0 | -4.4 |
| Noise of 0.3 / 1.5 on the policy's sensor inputs | -2.8 / -2.7 | -4.8 / -4.6 | -4.4 / -4.4 | -4.1 / -4.4 |
| Noise of 1, and a third of the usual constraint penalty with the usual margin | -3.0 | -4.8 | -4.1 | -4.0 |
| The usual penalty (**chosen**) | -3.0 | -4.7 | -4.0 | -4.3 |

The worst plant's violations rose from 0.19 to about 0.37 points on pandapipes, and from 0.02 to 0.27 on the independent simulator. We had blamed the constraint's margin, which
made no difference, so it kept its value. Field responded to nothing. In the one step that we inspected, its trust region was the bound.

## On held-out seeds

Seeds from 400 showed two things that tuning had missed.

- Among equal plants without constraints, adaptation scored 43 against the global policy's 72 on `standard`, and -333 against 55 on `hard`. We had
  not run `hard` since the first variant, and did not find the cause. Such sites now get the global policy. That rule was added after these seeds, and
  changes no figure of the shared policy or of a fleet with constraints.
- Without the supervisor, the bolder proposals of a first night are far worse than the operators on pandapipes and the alliance (`docs/results.md`). We had
  measured them only under the supervisor. Linear extrapolation from logs without dither is the suspect, and was not tested.

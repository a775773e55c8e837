# The merge: probes, weights, the bound and the step

This entry describes the learner of 8f6ed58. [learner-bias.md](learner-bias.md) says what replaced it.

The figures follow the conventions of [critic-targets.md](critic-targets.md).

## Probes

A reference log holds other policies' states, and may not exist. Each site therefore uploads a Gaussian mixture of the
states that the global policy visits in its model. The pooled components live in the merge state, which sites never
download. Three times as many probes gained nothing (107.5* against 107.1*).

With only those probes, about half of the runs lost 3 to 17 points in a few episodes. The policy had learned, correctly,
to lower the supply temperature when the flow is high. Extrapolated, that loop runs away. Now some probes are moved away
from the distribution. Where no site has logged such states, the policy moves toward the logged actions.

| Setting | Result |
|---|---|
| No wide probes / 15% / 30% and wider | 107.4* / 107.1* / 106.8* |
| Wide probes, but following the critics there | 108.3* |
| A state is unfamiliar from distance 4 / 1.5 / 0.7 | 112.0 / 115.6 / 126.1 |

We then strengthened that fallback on heating alone, and independent tasks showed the mistake: it erased the policy's
feedback and held it at the operators' states. On a battery task, rates of 1 and 0.3 gave 1133 and 1226. The fallback now
has half the rate, and it stopped 1.5 deviations from the data. That still held the battery at 35% of its headroom, against 63%
with no fallback. It now stops at 2.5 deviations. Single runs on tuning seeds:

| Deviations | Heating, above the ceiling | Hard form | Battery | District | Tank |
|---|---|---|---|---|---|
| 1.5 | 3.85, 3.52 | 6.09 | 37% | 41% | 72% |
| 2.5 | 3.76, 3.38 | 5.89 | 55% | 41% | 73% |

## Weights

| Change | Result |
|---|---|
| State weights with power 8 and a narrow bandwidth, instead of power 2 | 107.5* against 108.4* |
| Power 20, from the single nearest site | 109.9* against 107.1*: one site decides |
| Required support 0.003 / 0.03 per root of the site count | 123.5 / 118.9: the policy crossed the pressure cliff |
| Required support 0.03 / 0.1, and then 0.1 / 0.25 | 116.7 / 116.3, and 115.5 / 116.2 |
| Weight of the other actions' distances 0.3 / 1.2 | 116.7 / 117.4 |
| No outlier limit and no precision weights | 116.8 against 116.7, without faulty sites |
| `pessimism` 0 / 0.2 / 1 | 107.0* / 107.1* / 107.6* |

So on the standard form the protection comes from support, and the standard error adds nothing that we could measure. On the
hard form, `pessimism` 1 gave 110.8 and 111.8 against 110.8 and 112.6, so the default is 0.6.

## Step

Slopes are ten times larger in winter than in summer. One scale for all states was slow in one and unstable in the other.

| Divisor of the slope | Round 8 | Round 40 |
|---|---|---|
| The typical slope, plus curvature | 129.3* | 108.9* |
| Mostly the critics' spread at that probe | 115.2* | 108.4* |

A momentum of 0.8 overshot (110.7*). Adapting each action's step to the agreement of consecutive steps did not change a
first night (118.9 both). Over eight small nights it cut the worst fall from 1.5% to 0.6%. Weighting the policy's fit by
each probe's scale should remove a bias toward the median, but did nothing (110.1 against 110.2); commit 91225ec has it.

After a refusal the ledger halves the step. A policy at the edge of the gate then repeated the same refused direction for
24 of 40 rounds. Now the check ranks that step against three others, in random subsets of the actions.

## The hard form

It stays 1.5 to 3 points behind the standard form, and its supply temperature swings more than it should. Half the step
helped (110.2 and 111.9 against 110.8 and 112.6), which suggests that errors accumulate in the policy's feedback on the echo
sensors. Noise on those inputs during the policy's fit made it worse (111.3 and 114.6 at 0.25 deviations), and was not
committed. Three times the critic steps, twice the dynamics steps and a narrower policy changed nothing beyond the noise.

## Trust

Differences from the weighted median, in units of the critics' spread, on 60 sites:

| Sites | Largest mean difference of an action | Mean absolute difference |
|---|---|---|
| Honest (a third of them inspected) | up to 1.8 | up to 2.9 |
| Wrong meter | 6.4 to 9.5 | 6.4 to 9.5 |
| Scaled by 100 and claiming all states | 7.6 | 9.7 |

The limits are 2.8 and 5. Three things went wrong first.

- Trust that only approached 0 was not enough. A site that claims every state still had the most weight at the wide probes,
  where honest weights are tiny (111.7 against 110.1). A flagged site now has none, and does not set the nearest distance.
- The first merge trusted everyone. Comparisons now start in the warm-up rounds, and a merge that raises a flag is redone.
- A sign-flipped critic differs little once the slopes are near 0. A third statistic counts how often a site opposes a
  clear consensus.

A test with four garbage uploads among twelve found a fourth: they inflated the fleet's units, which came from the 80th
percentile over sites (cost 2.3 against 0.3). The units now use the 70th.

Small fleets showed a fifth. With state weights of power 8, one site decided each probe and had no peers to be compared with.
The power is now a ninth of the site count, between 2.5 and 8. With a quarter of the meters wrong:

| Fleet | Flagged at power 8 | Cost | Flagged now | Cost |
|---|---|---|---|---|
| 16 sites, seeds 7, 0 and 1 (the first two columns on slightly older code) | 3, 2, 0 of 4 | 127.3, 117.6, 109.8 | 4, 4, 3 of 4 | 117.2, 113.4, 103.2 |
| 24 sites, seed 7 | 1 of 6 | 121.7 | 6 of 6 | 116.0 |

With a lower limit of 1.5, a clean fleet of 12 lost 0.3 on the standard form and gained 1.5 on the hard form.
Four sites then overshot the optimum of a test task (cost 2.0 against 0.9), so the limit is 2.5.

We took the flags on tasks with few disturbances (5 of 12 on a reservoir task, up to 9 of 24 on Pendulum) for false alarms. Most
are not. In one run of each, all 5 flagged Pendulum sites and 3 of the 4 reservoir sites had the poor operators, who never
explore. Their logs cannot show an action's effect, and their slopes are 5 to 10 spreads from their peers'.

## Extrapolated slopes

The figures in this section and the next two are costs above the ceiling, from single runs on tuning seed 0. The fleet is
the skilled sites and a quarter of the others, out of 64 at scale 0.5, unless stated. Runs with nearly equal settings
differed by up to 0.3.

Every change that made the merge less conservative raised both the cost and the unmet demand: twice the support's width
gave 4.54 against 3.73 on 40 sites, and `pessimism` 0 gave 4.44 against 4.02. Adding 1 K to the final policy's supply
temperature *lowered* its cost by 0.2. So the slopes were biased toward the cliff. Near the optimum almost all sites have
their data on the safe side, which is the boundary bias of a kernel mean, and a local linear regression is its usual cure.

| Change | Without | With |
|---|---|---|
| Regression of slopes on offsets | 3.44 | 3.36 |
| The same, on a later learner with half the curvature | 3.68 | 3.07 |
| The same on all 120 sites, 24 rounds | 2.89 | 3.10 |
| With it, the required support of 12 sites for 120 | 3.10 | 2.90 |
| A fixed push toward the data, of 0.3 spreads per deviation | 3.44 | 3.63 |

The correction steadies small fleets, and on a large one it replaces part of the required support. The last change was
chosen on seed 0, but after a first evaluation on seeds 101 and 102 (109.41 and 110.97) had shown no gain at 120 sites.

Longer steps late in a run made the supply temperature oscillate with a period of about two hours (3.39 to 4.02). None of
these cured that reliably: noise on the policy's inputs (3.32, 3.85), more wide probes (3.59), and zero slopes at the
support limit (3.02, then 3.13 against 3.28, and no gain on the hard form). Zero slopes at a saturation cost the battery
task a quarter of its gain. Less weight on the curvature gave the best single run (2.69), but overshot the optimum of a
test task (cost 2.5 against a limit of 2). Commit 97db1f2 has the rejected code as patches.

## Absent sites

With the skilled sites one or two rounds late, the policy no longer beat the best single site. We blamed stale slopes, and
were wrong. A third of the rounds had no skilled site at all, and those rounds did two kinds of harm.

| Change | Before | After |
|---|---|---|
| Shorten the step, and the required support, by the share of the fleet's support that is present | 5.29 | 3.83 |
| Carry the unused length over to the next round | 5.23 | 5.48 |
| Keep the absent sites' probes | 5.23 | 3.98 |
| With that, adapt the step size more slowly | 3.98 | 3.99 |

The first row had other step settings than the rest. The probes mattered because they come from the last merge: after a round
of average sites, the skilled critics were asked about states that the policy never visits.

## The margin's trial

The penalty near the ends of the logged range cost the heating task 0.6 (4.02 against 3.42), since its best summer pressure
lies there. Without the margin, the independent district task fell from 40% of its headroom to -39%, and the reservoir from 58%
to 19%. A thirtieth of the penalty kept only part of each (2.95 against 2.69, and 29% against 39%). No statistic of the logs
separates a cliff from a habit, so each run now tries without the margin and lets the reference check decide. The district
task then reached 50% and 35% in two runs, and the reservoir 60%. A site that learns alone makes the same trial, so the
baseline gained from it too.

## The start under wrong meters

Wrong meters raise a site's logged return, so those sites took all six candidate slots for the first policy. On evaluation seeds
201 to 203 the night then ended at 111.99, 106.20 and 109.85. After seeing that, we let other sites replace the flagged ones
during the warm-up, and repeated the scenario: 110.96, 106.60 and 109.53. The cost at round 5 fell by 15 to 18.

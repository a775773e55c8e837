# What protects a release across nights

**Problem.** Testers ran consecutive nights with the default check. Without the two best of eight plants, a policy of 8 replaced one of 66 (0 is the best operator, 100 the oracle).
One absent site erased the fleet's limits. A pilot's release and a ruinous one were never replaced. Two things were missing: a run forgot the sites of earlier runs, and
the check was flat wherever versions differ, since it clips each offset to a site's reach. Noise of 1 to 2 points, mostly from the tank, then chose the release.

## Decision

| Part | Rule | By itself |
|---|---|---|
| Effects | An absent site's constraint effects count for 30 runs | A prototype's site policies lost 0.3% instead of 8.2% |
| Kept policy | The merge keeps the policy while sites with most of an action's weight are missing | 66, 66, 67 over the three nights, where two rounds took 66 to -15 |
| Limits | A version gains -0.1 in proportion to the limits that only a compared version gives the site | The pilot's release is replaced on night 2: -11.3% cost instead of -1.7% |
| Excess | Offsets beyond the reach count with the median gradient, less half of each change | The table below |
| Correction | Logs that move toward the fleet's restart the policy, and void earlier versions' scores | -521, then 56 |
| Revision | Logs that move away count as missing | 55 stays; without it, -83 was released |

The check's parts apply only against a release, so a first night is unchanged. Badly run and absent sites come before forged uploads, and keeping a release before finding a better one.

## The excess, on pairs of versions

A Python copy of the score ranked three versions of the first night against those of later nights, in 15 ungated fleets of 8 or 12 plants (`standard`, `hard`). All informed the design.
The false quarter replaces the evaluators with the largest loss, searches a grid of claims, and moves the median gradient.

| Accepted pairs | 0.4.0 | Now |
|---|---|---|
| Over 2% worse, after an absence (123) | 69 | 0 |
| The same, with a false quarter | 96 | 10 |
| Over 2% worse, with shifted curves (78) | 33 | 8 |
| The same, with a false quarter | 78 | 67 |
| Over 5% better, after skilled sites joined (27) | 27 | 27 |
| Over 5% better, after shifted curves were corrected (85) | 54 | **0** |

With the last row, the check alone would keep every ruinous release, and so the merge must detect the correction.

## On new seeds

The four cases pass on their own seeds and on seed 21, where the shifted night no longer gave a ruinous release. First nights of `standard`, `hard` and `field` (4 sites, seed 31) score exactly as 0.4.0's.
`benchmarks.consecutive_nights` ran three of its fleets, each of 4 sites with seed 9001. The savings are those of the shared policy and of the site policies.

| Form, scenario | Largest rise in cost | Last saving | Fresh start |
|---|---|---|---|
| `hard`, absence | 0.0% | 23.1%, 1.1% | 20.4%, 1.0% |
| `buildings`, absence | 0.2% | 0.8%, 0.0% | 0.7%, 0.0% |
| `standard`, growth | 0.2% | 26.3%, **0.8%** | 23.1%, 1.4% |

The last misses the target of 90% for the site policies.

A second set of fleets, also of 4 sites, found [two worse releases after an absence](../../bugs/fixed/learner/bug-absence-worsens-shared-file.md). The first two rows are from before and after that fix, and the `hard` rows from before.
The scenario `growth` had never run on `field` and `buildings`, whose logs have no `reward` column.

| Form, scenario, seed | Largest rise in cost | Last saving | Fresh start |
|---|---|---|---|
| `field`, absence, 9101 | **41.7%**, then 0.0% | 0.2%, 0.1% | 0.2%, 0.1% |
| `buildings`, absence, 9101 | **4.6%**, then 0.0% | 8.2%, 0.0% | 7.2%, 0.0% |
| `hard`, absence, 9101 | 0.0% | 18.4%, 0.9% | 16.8%, 0.8% |
| `hard`, growth, 9101 | 0.0% | 23.1%, **0.7%** | 16.8%, 0.8% |
| `field`, growth, 9101 | 0.0% | **-8.0%**, 0.5% | 0.2%, 0.1% |
| `buildings`, growth, 9101 | **4.7%** | 7.1%, 0.0% | 7.2%, 0.0% |
| `standard`, absence, 9102 | 1.2% | 20.6%, 1.0% | 21.5%, 1.0% |
| `standard`, correction, 9102 | 1.7% | 22.5%, 1.1% | 21.5%, 1.0% |
| `field`, absence, 9103 (held out) | 0.9% | 22.3%, 20.7% | 23.0%, 20.9% |
| `buildings`, absence, 9103 (held out) | 0.6% | **-11.5%**, 0.0% | **-10.9%**, 0.0% |

The large misses that remain are in [the file without a context](../../bugs/open/bug-shared-policy-on-unlike-plants.md#further-fleets). Fleets of 12 sites have [their own table](../../measurements/faulty-quarters.md#consecutive-nights).

## First nights against 0.4.0

A tester saw five of eight small first nights score 4 to 8 points below 0.4.0. Builds before and after each change show that the rules above cost nothing: three fleets score exactly as in 0.4.0 until
[the noise on uploads](../site/row-disclosure.md). That noise then moved them by +7.6, +3.9 and +0.1 points, and the guards against shifted setpoints moved one by -0.7.

| `standard`, 4 sites, 12 rounds, seed | 9401 | 9402 | 9403 | 9404 | 9405 |
|---|---|---|---|---|---|
| As shipped | -5 | -27 | 44 | 41 | 44 |
| Without the noise | -15 | -34 | 42 | 42 | 44 |
| Without those guards | -6 | -32 | 44 | 42 | 45 |

So a tiny change of the uploads moves a night of four sites by up to 10 points either way, and neither change shows a mean loss. Nothing was changed. The tester's own eight fleets were not run again.

## What failed

- **Carrying absent sites' support into the step size.** The policy still declined on 3 of 3 seeds: it drifts toward the present sites, whose support then grows.
- **A required lead of 3 points.** No worse replacement in 16 runs, but steady nights released nothing, four tests failed, and ruinous releases stayed. The error of half of each change grows with the distance instead.
  Without it, 9 of 12 runs with newly shifted curves released a worse policy, and 4 with it.
- **A signed gain, or a penalty beyond each site's log.** 140 and 249 of 737 worse pairs passed, against 135. Good policies are far from most logs too.
- **The loss that the nearest evaluators predict,** weighted 4 to 16 times. At best 9 of 12 ruinous releases were replaced, but then 3 of 9 absences released a worse policy. Gain models cannot tell a good
  release beside shifted logs from a ruinous one beside corrected logs: the two are mirror images. Only the direction of the logs' change differs.
- **A change of the critics' votes as the sign of a correction.** A run's first critics are unconverged, and the votes moved by 0.5 on logs that had only grown. A shift of 5 K moves a column's mean
  by 1.1 to 2.4 standard deviations, and 40% fewer rows by at most 0.22. The critic of the logged behavior does converge, and reveals revised rewards: in four fleets,
  adding the cost of unmet demand moved its mean sign by 1.1 to 1.7 at three sites, and 30% fewer rows by at most 0.55. At five other such sites it moved by under 0.1, so that correction is often missed.
- **A wrong guess.** After a correction, nights scored 7 to 28, and I blamed the policy's history. The agents' stored signal contracts had dropped half of the corrected rows as frozen.
  The figure of 56 is with `signals.json` deleted, and 7 without.

## Limits and costs

- Two histories give the same uploads: wrong logs are corrected, or correct ones become wrong by the opposite shift. The rules take the side of the majority's logs. So a fault that moves the best logs toward
  the others' replaces a good release with a more cautious one, and its repair waits 30 runs.
- A site that leaves for good, and had most of an action's weight, stops the training for 30 runs, unless it is revoked. A forger with that weight can do the same, or force a restart.
- A log whose disturbances have moved counts as no revision, so a correction that arrives together with other seasons is missed.
- A release that revoked or flagged sites have spoiled stays until `releases withdraw`.
- The merge state has format 5, with about 100 bytes more for each site. Earlier formats are read.

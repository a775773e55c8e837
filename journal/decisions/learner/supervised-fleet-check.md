# A fleet check for supervised policies

## Problem

The check scored a policy within the cautious trust region, where it controlled 2 to 4 points against a tolerance of 2. Under the
supervisor, plants go much further. With total fuel as the reward, 2% was also more than any policy could save.

## Method

`first_night --audit` damages a released policy in 15 ways, and compares every ordered pair. The truth is an idealized supervisor: each
plant gets the best of four radii that adds at most 0.2 points of violations. The real supervisor was not used. Tuning took four field fleets and
one standard fleet of 12 plants, one run each.

| Design | Refused of 171 that are over 2% worse | Refused of 603 that are no worse |
|---|---|---|
| Logged offsets plus a tenth of the range at half the gradient, clipped at the constraints; no site below 0 | 114 | 45 |
| A gain that falls beyond a constraint, and no extension without its sensor | 114 | 11 |
| The same with all gains doubled | 137 | 28 |
| **The unit is the effect of a fifth of each action's range, and 70% of a margin is usable** | 140 | 12 |
| The same with all gains tripled | 150 | 35 |

The first design gave its best score to the policy that lowers the setpoints most. On field seeds 101 to 103, the chosen one refuses 67 of 86
and 17 of 361, so **the target of 90% is missed**. A larger scale helps little. The likely cause is that about half of the sites
gain 0 under both policies, and the robust mean stays within 2 points of the median.

## Ranking a learner's versions

On the standard form, the check released a policy at 48% of the headroom where the last had 61%. The supply and pressure terms rose over
the rounds, but the tank's fell from 3.8 to 2.1 points: a tank has no steady state. Removing only its effect on the sensors left that decline,
so its term then counted only where no other action's effect was known.

## Open

- `--noise-critics` rounds are not refused: 0 of 40. Their policies did not get worse either, and the gate compares only scores.
- In three of six alliance nights the score fell by 0.04 to 0.35 points, below the check's resolution, so an early version or none was released.

## Flagged sites as judges

Commit d6b798a left flagged sites out of the check. The fault test's `fleet` campaign then found a score that was wrong by
1.001 points, against the promised 1: the merge had flagged two honest sites, so 5 deviating evaluators of 12 were 5 of 10.
A third flag would have given them the median, and so the gate. All sites judge again. The price is that faulty sites
count towards the minority, whose shift is bounded.

## Other simulators, and an oracle

`run.py --audit` now runs on every case. Ten tuning fleets (field, alliance, district, building, standard) had 208 pairs that were over 2%
worse and 1,209 that were no worse. The oracle gives the aggregate each site's true gain. It separated three causes:

- **Sites without evidence.** On building, 7 of 12 sites reported no difference, so the median was 0: 0 of 61 refused, and 57 with the oracle.
- **The ignored tank.** On standard, 11 of 59, and 51 with the oracle.
- **Overrated large moves.** Every simulator's check gave its best scores to policies that truly hit a limit, so it refused their better successors.

| Change, by itself unless stated | Refused of 208 | Refused of 1,209 | Kept |
|---|---|---|---|
| None | 96 | 81 | |
| Sites without evidence abstain | 166 | 123 | Yes |
| The rest start from abstention and the simplified site model | 154 | 129 | |
| Score the tank's timing, with no moving sum in the regression | 177 | 133 | Yes |
| With the tank: no moves beyond the log without measured constraints | 146 | 75 | No |
| That, and 40% of a margin is usable, not 70% | 150 | 61 | The 40% |
| With the tank: the whole cost is the unit | 130 | 21 | No |
| With the tank and the 40%: moves beyond the log count a quarter, not half | 167 | 90 | Yes |

The two rows with 146 and 150 also had a larger least margin, by a shared constant that I have since split.

| Final code against the old, on the same 12 fleets | Old | New |
|---|---|---|
| Seeds 101 to 103, to which I reacted | 57% of 339, 9% of 1,441 | 79%, 9% |
| Seeds 104 to 106, held out | 79% of 271, 7% of 1,476 | 91%, 6% |

Two thirds of the worse pairs are building's. On the field form it is 25 of 36, so **90% is not reached everywhere**. The largest true
differences are often at plants with stale scripts, whose logs cannot show any. The truth still omits the sites' adaptation. I did not repeat
the ranking experiment above after scoring the tank again.

Abstention has a price: where most sites lack evidence, over a quarter of all sites can be a majority of the judges. With two judges of three
sites, one trial's noise refused a whole night, so at least three judge.

Noise critics are still not refused (0 of 24 rounds on field seeds 104 and 105). No candidate falls: their scores stay within 1 point
of the logged operation, where real critics reach 6 and 7 points. The release rule keeps a better release, so I added no rule.
In two closed loops of 85 days, the check refused none of 48 rounds.

# One supervisor instead of the trial's search

At 85c7974 a trial searched for its own offsets, and seven mechanisms guarded them. On seed 1 of the
[year benchmark](../../measurements/year-benchmark.md), 17 of 48 plants broke a harm bound, one by 135% of a fortnight's cost. The search, learned
constraints, headroom and loss monitor were last in 3330451. Now the learned policy proposes and one supervisor bounds.

The targets were: no plant worse over the year, none over 3% worse in 14 days, violations up by at most 0.2 points; under a
hostile policy a yearly loss below 1% and the same two bounds; and no less saving than 85c7974.

Tuning used seeds 1 and 2, 12 plants, mixed faults and a 10-round night every 28 days. Each figure is one run. *Replay* keeps the
policies of an earlier run, so only the supervisor differs. The learner changed between the closed-loop rows.

## Steps

Cost in percent on seed 1, for field / independent / alliance / pandapipes. 85c7974 (14-day nights) gives -5.5 / -6.0 / -5.3 / -4.0.

| Change | Learned policy | Always the minimum |
|---|---|---|
| One loss bucket, one clearance for all actions | -2.1 / -1.9 / -3.1 / -4.8 | |
| Replay: growth slows with the used margin; a loss warning | | -1.6 / -3.1 / -2.4 / -3.5 |
| Two loss buckets, a noise allowance, harm attributed to actions, thinner buffers | -3.3 / -3.5 / -3.5 / -5.5 | -3.1 / -5.5 / -2.8 / -4.7 |
| Replay: one baseline block in 12 after a clear saving (with a wider tolerance for unfamiliar readings) | -3.6 / -3.8 / -4.0 / -6.0 | -4.0 / -6.0 / -3.0 / -5.5 |
| A bolder site adaptation; warning scaled by noise; growth needs a gain; smaller budgets | -3.8 / -5.8 / -4.2 / -4.3 | independent -6.2, alliance -3.2 |
| Replay: own violations credited; the cost of returning control ignored | -4.2 / -5.9 / -4.3 / -4.3 | |
| **Replay: half the dither after a clear saving; thresholds scale with the price (chosen)** | -5.0 / -6.2 / -4.5 / -4.9 | |

Changes within one row were not measured apart.

| Rejected, in replays | Result |
|---|---|
| Shrink more slowly, and allow three amplitudes without a sensor | 0.2 to 0.9 points more saving, but violations +6.7 points under the minimum, and +14% in a cold spell |
| Push the proposal 4 or 20 amplitudes along the night's gradient (`PUSH` in ac074b5) | Independent -5.8 and -5.9; alliance -3.8 and -2.6, with violations +2.7 and +9.6. It also goes around the critics |
| Warn at 20% of the alarm threshold, with a smaller budget | Alliance's violations under the minimum fell from 1.3 to 0.4 points, but pandapipes saved only 3.2: noise shrank the region |
| Half the buffer, and faster growth | 0.1 to 0.3 points on seed 1, with more plants over 3% in 14 days |

## Wrong guesses

- **One slowly refilled bucket was a trap.** After a false alarm it resumed with little room, tripped again, and halved the region each
  time. A plant whose offsets were 0 was paused for 35% of the year. A fast bucket now bounds a fortnight and a slow one the year.
- **I blamed the supervisor for too long.** Once it left 60 to 99% of the proposals unbounded, the learned policy still lost to the
  minimum (-3.5 against -5.5). A supervisor makes bold proposals cheap and timid ones costly.
- **A barrier that cancels the dither hides a stuck sensor**, since it holds a working one steady too: +1.4 points of violations at one
  plant. The barrier now reserves room for the dither. That room is why halving the dither gains so much.
- **Jumps between blocks swamped the barrier's estimate**, so only consecutive advised steps count.
- **Charging every violation** paused plants for up to 57% of the year, although their own operators violated as often.
- **Returning control looks like a loss**, because the pipes are reheated. It shrank the region at every baseline block.
- **The fitted baseline can be wrong for a season**, which cost one plant about 7% a day at an offset near 0. The region now
  follows the own controller's latest setpoints.

## Held-out seeds

Seeds 101 to 105 were run once, at fca163f, with 14-day nights of 12 rounds; docs/trials.md has that table. Later commits fixed a false veto
(02637bd), the handling of wrong timestamps, the fleet check's voters and the file's buffer, and were not measured again. 85c7974 on the same fleets:

| | field | independent | alliance | pandapipes |
|---|---|---|---|---|
| Cost at plants that were not undersupplied (now) | -5.95 (-4.79) | -7.19 (-7.59) | -4.71 (-4.05) | -3.70 (-4.08) |
| Worst plant | +10.6 | +0.9 | -0.4 | +5.3 |
| Worst 14 days | +197 | +13 | +45 | +310 |
| Violations, points | 4.6 | 4.8 | 0.45 | 22.3 |
| Plants over a bound, of 60 (now) | 15 (7) | 20 (3) | 4 (1) | 47 (12) |

**All three targets are missed.** 23 of 240 plants exceed a bound, the hostile policies exceed each one, and two workloads save less.

A night that published nothing was found on the way. Rescored on new logs, an old best version led the latest by over 2%, so the gate
refused every candidate from then on: 4 of 14 nights on independent seed 1. Such a run now publishes the best model again. Forgetting the
best version instead would let permitted drops compound. None of the 540 held-out nights failed.

## What remains

- A budget bounds the measured loss. With one baseline block in six, the reference's error at heat pumps and with varying fuel hides
  5 to 30% for days. That is why "always the maximum" exceeds the fortnight's bound.
- A full or empty tank keeps costing after control returns, and the bias absorbs that.
- Unmet demand that only the reward shows is smaller than the reference's noise at tank plants.
- Plants that lack a constraint's sensor save little. 85c7974 took them toward their peers, which was profitable on the field form and
  starved customers on pandapipes. A soft sensor learned from the fleet is untried.
- The test of a cliff that only the reward shows allowed a shortfall of 30 under the learned constraints. It now allows 230, which is 1%
  of the cost, since the region finds such a cliff again in each condition.

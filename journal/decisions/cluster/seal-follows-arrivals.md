# A large fleet's round is sealed by the count of its arrivals

## Problem

With 15,000 sites, the worst version of a night had 64 to 77% of them, and the target is 95% in each. [The straggler policy](straggler-policy.md) waits for a site by its own estimate.
A large fleet's uploads wait in the cluster's queues, which a site cannot foresee, and its heartbeats are 3 to 5 s apart. So a round ended with its grace, while a third of the uploads were in flight.
The opposite happened too: all but the slowest site of every 200 could set the pace, and five rounds once waited 369 s.

## Options

- **A longer grace.** At 50% it gave a mean of 97%, and still 69% in the worst version.
- **Seal when the arrival rate falls.** Rejected without a measurement: a stalled disk or an election stops all arrivals for seconds, and such a round would be sealed at its quorum.
- **Wait for a count, within the run's bound on waits** (chosen). It needs no estimate from any site.

## The rule

1. A round waits until at most 4% of the live sites are missing, or 50 if that is more. The quorum of 125 sites leaves out no more, so smaller fleets are unaffected.
2. A site counts as live if it works and was seen within the liveness timeout, or twice the round's time if that is longer. An upload for the previous round counts as a heartbeat at the opening, since a slow node also delays its sites' heartbeats.
3. The waits of a run together take at most as long as the rest of it. Time in which uploads arrive at the rate before the quorum is no wait. Each round keeps a wait of half its other time, whatever earlier rounds have used.
4. The slowest 4% set no pace. They are awaited only in the last six rounds of a run that has not merged them. That was the whole second half, but a first cycle proceeds meanwhile, so a later wait is shorter.
5. The run's duration is projected from the shorter of this round and the mean of the earlier ones. One round that a fault had delayed used to permit minutes of waiting.

Where 95% and the bound conflict, the bound wins. A slow replica's third of the sites and a third of slow sites look alike, so both get about twice the time of the others' round.

## Results

`pessimist-cluster-sim arrivals --sites 1250 --seeds 2` runs the real planner and agent decisions for 30 rounds. These were the tuning seeds, and the tests use others.
Each cell is the night in seconds, and the least share of the working sites in a version. "Without" disables the count, and so has no outliers either. Every site was merged in every run.

| Arrivals | Without | With |
|---|---|---|
| Replicas need 2 s for the fleet | 42, 64% | 77, 96% |
| They need 12 s | 241, 66% | 357, 96% |
| One replica is 2.5 times slower | 61, 65% | 136, 96% |
| All stall for up to 4 s at times | 50, 64% | 89, 96% |
| Downloads spread over a factor of 40 | 100, 70% | 189, **83%**; mean 94% |
| 1% of the sites need up to 15 s more | 100, 63% | 89, 96% |
| 10% do | 101, 65% | 146, **90%** |
| A third stops | 67, 64% | 69, 94%, which is 50 of 833 |
| A tenth never finishes any work | 58, 72% | 88, 96% |

With 1,500 sites and one outlier of every 200, the 1% of slow sites made the night 138 s instead of 77, which led to rule 4. The 10% made it 158 s, over twice as long, until the grace was reserved beside rule 3's share.

On separate machines at `ec66c36d`, the least share was 96.3% with 15,000 sites, 96.0% with a paused, a killed and a slow replica, and 96.4% with 40,000 sites. With 50,000 sites and shards it was 96.2%. Each is one run of 3 to 14 rounds.

## The first merge of a site on a slow link

A real agent on 50 kbit/s [was often never merged](../../bugs/fixed/cluster/bug-slow-site-not-merged-once.md). The simulation showed that only once it delayed that site's heartbeats by up to 3 s,
and then also in small fleets. Each cell counts the runs that left a site out; each row adds to the one above.

| Rule | 12 sites, one slow | 12 sites, three slow | 130 sites, one slow |
|---|---|---|---|
| A due site's stale cycle lengthens a large fleet's rounds | 10 of 20 | 4 of 20 | 9 of 20 |
| One round waits for a due merge as a whole, also after a stale upload | 0 of 20 | 3 of 20 | 2 of 20 |
| Further merges leave two cycles of the spare time; the heartbeats' delay now varies | 0 of 40 | 0 of 40 | 1 of 40 |
| The planner remembers a site's estimate while its heartbeat shows no work | 0 of 40 | 0 of 40 | 0 of 40 |
| **A stale cycle is awaited if one cycle fits** (new seeds 100 to 119) | 0 of 20 | 0 of 20 | 0 of 20 |

These runs have 50 rounds. The longest took 87 s instead of 48 with 12 sites, and 55 s instead of 40 with 130. With 30 rounds and three slow sites, 3 of 20 still left one out.
In the one such run that was traced, a first cycle of over 20 s and a second of 14 s exceeded the 30 s that the run could spare.

**Cost of the count.** A round is longer, since it holds more uploads. Sites that stop together are awaited once, for the liveness timeout. A run of 10 rounds waited 10 s in round 6 for two sites whose first cycle took 47 s, although later rounds would have merged them.

# When to seal a round

## Problem

Sites differ 20 times in speed and 100 times in bandwidth. The targets: a round takes at most 1.25 times the longer of its
quorum's time and half the slowest cycle, every live site is merged in a third of the rounds, a hung site costs at most
the cap, and equal sites never wait idle. The starting design was a short grace after the quorum, plus a wait for any site
about to go stale.

## Options

All figures are from `pessimist-cluster-sim stragglers --seeds 4`, worst seed, at commit 086a7b3, where the environment
variable `STRAGGLER_VARIANTS` selects a variant and the default grace is 20%. Each row changes one thing. The last section
reports the chosen policy on other seeds.

"Spread" has log-uniform speeds. "Few slow" has three slow sites among 117 fast ones, which turned out to be the hard case.
Each cell is: night in seconds / highest ratio / least-merged site's share of rounds.

| Variant | Spread | Few slow | Verdict |
|---|---|---|---|
| pace at half the slowest cycle | 1,199 / 1.24 / 48% | 860 / 1.68 (1 round) / 45% | chosen |
| `quorum-only`: seal at the quorum | 446 / 0.74 / 3% | 101 / 0.16 / 0% | slow sites never count |
| `wait-for-all` | 2,094 / 2.09 / 98% | 1,610 / 2.11 / 98% | every round is too long |
| `no-pacing`: the starting design | 780 / 1.21 / 32.5% | 592 / 1.83 (13 rounds) / 30% | two short rounds, then a long one |
| `thirds`: pace at a third | 842 / 0.89 / 32.5% | 614 / 1.74 (1 round) / 30% | 30% faster, but under a third |
| `no-last-chance`: never wait for stale work | 1,199 / 1.24 / 48% | 600 / 1.24 / 23% | the slowest site starves at first |
| `first-cycle`: wait for stale work only with an estimate | 1,199 / 1.24 / 48% | 634 / 1.24 / 25% | the same |
| `no-skip`: a late site trains in every round | 1,179 / 1.25 / 50% | 847 / 1.90 (13 rounds) / 45% | wastes 3.8% of training, against 0.1% |

- Staleness allows three rounds, so a third looks like the natural pace. It merges a slow site in 13 of 40 rounds, just
  under the target, and any overrun loses the work. Half leaves a round of slack.
- Skipping has a cost: the average site is merged in 87% of the rounds instead of 94%. I kept it because a slow site that
  starts in mid-round has under two rounds left, which gave the 13 long rounds.

| Grace | Spread | Equal sites on 2 cores: mean share merged |
|---|---|---|
| 0% | 1,067 / 1.05 / 40% | 62% |
| 10% | 1,084 / 1.14 / 48% | 100% |
| 15% | 1,146 / 1.18 / 48% | 100% |
| 20% | 1,199 / 1.24 / 48% | 100% |
| 40% | 1,158 / 1.45 / 50% | 100% |

I chose 15%. Real sites vary more than the simulated 5%, which argues against 10%, and 20% leaves no margin.

## The first cycle

Pacing needs an estimate, and a site has none until it has trained once.

- Guessing "as long again as it has taken" gave a highest ratio of 1.76 in Spread, in an early form of the simulation.
  Reporting no estimate gave 1.15: the elapsed time is a safe lower bound, and rounds then grow about 2.5 times each.
- My first simulation lacked the learner's preparation, which makes the first cycle four times longer. In it, `first-cycle`
  met both targets (1.20 and 37.5%), and I nearly chose it. With the preparation its share fell to 25%.
- Doubling a site's estimate after its training was cut short moved the long round from the 3rd to the 13th (1.69).

That left one long round per run whenever a first cycle was more than about seven times the quorum's. I assumed that
removing it needed the learner to report its progress. It did not: `first-cycle` starved the slow site because its work
went stale, stale work no longer set the pace, and the run spent its rounds at 2.5 s each. Now a first cycle is never
awaited, but sets the pace even when stale. Half of the elapsed time is always within the bound.

A hung site's estimate grows with its delay, so it stretched two rounds. The agent now stops reporting training that has
lasted three times its longest cycle.

| Highest ratio / long rounds / least share | Few slow | Hung site |
|---|---|---|
| Before (seeds 100 to 119) | 1.70 / 1 / 45% | 2.09 / 2 / 50% |
| A first cycle only sets the pace (seeds 0 to 3) | 1.11 / 0 / 40% | 2.08 / 2 / 50% |
| And hung training is not reported (seeds 100 to 119) | 1.20 / 0 / 40% | 1.20 / 0 / 48% |

The cost: a site that hangs in its first cycle sets the pace until that has lasted one cap, unless it
[uses no CPU](../../bugs/fixed/cluster/bug-hang-in-first-cycle-slows-rounds.md).

## Clocks

The first plan was a stateless planner that measured timeouts from the times in the ledger. Those come from whichever
replica took the upload, so an hour of skew would have stalled a round for an hour. The planner now times each round from
its own observations. A new leader restarts the timeouts and knows no heartbeats, so it may seal its first round early.

## Real agents

`benchmarks/scaling/stragglers.py` had one round above 1.25 in one night on 6 cores, at 1.27. Three nights at `ac5d08b`, on 4
cores of a machine that was overloaded at times, had 3, 2 and 4 such rounds, with maxima of 1.40, 1.89 and 1.43. The simulated
table did not change. Contention for the cores was the cause: three more nights, on 8 cores of the nearly idle machine, had 1, 0 and 1
such rounds, with maxima of 1.28, 1.25 and 1.27. Both were round 5, which was not investigated.

## Three rounds per cycle

With 20 MB uploads, six sites on 1 Mbit/s doubled every round, and the target became a median of 35 s with each site merged in a quarter
of the rounds. At 20 MB the transfer alone takes 160 s, so no pace can meet it: "wide" below assumes 10 MB on the wire and 15 s of
training. Its median is 24.1 s without the slow links. The test's lowest share went from a third to a quarter with the target.

`stragglers --seeds 3`, worst seed. Each row adds one change, except that the last two are alternatives.

| Variant | Wide: median s / least share | Spread: night s | Few slow: night s / highest ratio / least effort |
|---|---|---|---|
| Half the cycle (2cb4b78) | 48.4 / 50% | 1,110 | 779 / 1.10 / 93% |
| Remaining time over remaining rounds; grace only on the quorum's time (175eb4a) | 32.3 / 32.5% | 779 | 392 / 0.69 / 36% |
| A stale first cycle does not shorten the agent's training | 32.3 / 32.5% | 779 | 564 / 1.32 / 98% |
| One round in reserve before a site's first upload (1e625c4; 6 seeds) | | | 581 / 1.44 / 98% |
| Half a round in reserve (chosen) | 32.3 / 32.5% | 779 | 571 / 1.08 / 98% |

The second row looked best and was wrong: the agent stopped training in the last usable round, which is now the normal case, so its
estimates and the rounds shrank together. The full reserve passed the test's seed and only moved the long round. The cost of the
new pace is participation: in Spread the average site is merged in 78% of the rounds instead of 87%. I did not measure its effect on the policy.

## Fitting the site to the fleet

P2 gives a site three rounds, so a night lasts at least a slow site's first cycle plus one cycle for each of its merges. No pace changes
that sum; only the site can. `stragglers --seeds 4`, worst seed. Each row adds to the one above.

| Variant | Few slow: night s / least share / least effort | Spread: night s / wasted |
|---|---|---|
| Before | 571 / 30% / 98% | 778 / 0.4% |
| A late site trains for about twice the quorum's time; one that lags a third of the rounds gets two rounds a cycle | 301 / 35% / 15% | 567 / 0.5% |
| No pace for first cycles in the first fifth of the run | 279 / 35% / 15%, one round at 1.82 | 636 / 0.9% |
| The smallest budget that the site has seen applies | 265 / 35% / 13% | 548 / 1.1% |
| That fifth is unpaced only for a tenth of the sites | 265 / 35% / 13% | 567 / 1.0% |
| A site that is late after its preparation moves to the current round (chosen) | 265 / 35% / 13% | 547 / 0.5% |

The test's minimum share is a third again. Unlike the earlier cut in effort, this budget follows the quorum's time, which pacing does
not change. What the lower effort costs the slow site's critic was not measured separately.

With real agents the first cycle is what remains. A site that was slow once therefore fits its models while idle, and uses them if the
log is unchanged when the run starts. That does not help a log that grows until then. A day-old log would, but a correction would then
take effect a night late. Eight agents at 40 ms and 1% loss, one with a twentieth of its core, 30 rounds, one run each:

| Following night, s / merges of the slow site | No slow site | Slow site | Its rows arrive 150 s before the run |
|---|---|---|---|
| `85c7974` | 21.5 | 114.6 / 9 | |
| `07de6be` | 11.2 | 50.8 / 10 | 11.2 / 10 |

In the last cell the other sites' idle log check also saved about a second.

## The chosen policy

A site's *cycle* is its time to download, train and upload. Each heartbeat carries the site's estimate of it.

1. The round waits for 60% of the active sites. At `quorum_timeout_ms` it is refused, and its uploads stay pending.
   An upload that cannot be scored is rejected, and does not count.
2. It is sealed at once when every site has reported or is silent.
3. It runs up to `grace_percent` past its quorum, for a site that expects to arrive by then.
4. The wait for a slower site is spread over the three rounds that can merge its work, or over two if it lags a third
   of the run's rounds. No round waits longer than `straggler_cap_ms`, or for a site that would need more.
5. With a finish-by time, a wait beyond the grace takes at most a quarter of the time that the remaining rounds can spare.
6. A fleet of more than 125 sites [has further rules](seal-follows-arrivals.md).

A very slow site thus lengthens the night, or with a near finish-by time is merged less often. No pace avoids both.

During a site's first cycle of a run, rounds last at least half of its elapsed time, for one `straggler_cap_ms` in all, but the first fifth of a run goes on
without the slowest tenth of the sites. A site that has trained for three times its longest cycle counts as hung, and is
not awaited. So does one whose first cycle has used almost no CPU time for 20 s since the model's download.

A late site trains for about twice the quorum's time, and uploads what it has. After one slow night, its agent fits its
models as soon as the log has changed. Export such a site's log well before the run, or the fleet waits for that work.

    cargo run -p pessimist-cluster-sim -- stragglers --first-seed 300 --seeds 10

This runs the real planner and agent decisions in simulated time: 120 sites, 40 rounds, 1 MB uploads, and 2 s of training
at the fastest site. Each figure is the worst of the seeds.

| Sites | Median round | Least-merged site's share of rounds |
|---|---|---|
| Equal | 2.4 s | 100% |
| Speeds spread over 20x, links of 1 to 100 Mbit/s | 10.2 s | 35% |
| The same, and one site hangs | 10.4 s | 35% |
| Three sites 5 to 20x slower than the rest | 6.2 s | 35% |
| 10 MB uploads on 10 or 20 Mbit/s, after 15 s of training | 24.1 s | 100% |
| The same, with six sites on 1 Mbit/s | 32.3 s | 35% |

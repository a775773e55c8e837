# One slow site makes the night several times as long (bounded by the finish-by time)

K23, found by a tester of release 0.2.0.

- **Symptom:** with one of 120 sites on 1/27 of a core, a night took 151 s instead of 43 s.
- **Cause:** rounds are paced so that every live site is merged in a third of them, and an upload is usable for only three rounds.
- **Harm:** a night that had to end after 206 s, twice its time without the three slow sites, published 26 of 40 rounds in the simulation.
- **Fix:** a round's wait takes at most a quarter of the time that the remaining rounds can spare before the finish-by time.
- **Test:** `slow_sites_cost_no_round_of_a_night_that_may_last_twice_as_long_as_without_them`. It replaces the expected failure `few_slow_sites_at_most_double_the_night`, whose
  share of a third is still tested without a finish-by time.

Every variant published all 40 rounds. Each cell is the night in seconds, and the least-merged site's share, over four seeds.

| A round may take | Finish within 206 s | Within 400 s |
|---|---|---|
| An equal share of the remaining time (seeds 100 to 103) | 114 to 178, 0 to 15% | 131 to 201, 8 to 20% |
| A quarter of the spare time (the same seeds) | 146 to 199, 10 to 15% | 192 to 276, 35% or more |
| The same, on new seeds 200 to 203 | 145 to 191, 5 to 18% | 201 to 280, 35% |

The equal share starved the slow sites although the time sufficed: it never lets one round wait long, so their work went stale.

With six real agents, one of which was stopped 99% of the time, and 30 s for 40 rounds, three runs published 40, 13 and 10 rounds before the fix. Afterwards all three
published 40, in 19 to 23 s, without that site.

## The limit

No pace both doubles a night at most and merges every site in a third of the rounds. The scenario permits a site that is 20 times slower, on 1 Mbit/s.
It prepares for 120 s before its first upload. P2 lets an upload be merged once, so a third of 40 rounds needs 14 uploads, each with 8.8 s of transfers.
That is 243 s with no training at all, against 206 s. Only the operator knows which matters more, and says so with the finish-by time.

**Failed attempt.** With no pace for first cycles the night lasts 130 s, but the slowest site is merged in 5% of the rounds.

## Without a finish-by time

Until 0.4.0 the default still chose the share, so slow sites set the pace. Now a run's waits may together take as long as the rest of the run, less its graces, and at least 30 s.
A round uses half of what remains, or all of it in the run's second half. `runs show` names each site that the run has not merged.

| Three slow sites among 120; the worst seed | Night, s | Least-merged site's share |
|---|---|---|
| Without those sites | 103 | 100% |
| No bound (seeds 0 and 1) | 265 | 35% |
| A quarter a round, of an allowance that includes the grace (the same seeds) | 209 | 20% |
| The allowance without the grace (seeds 400 to 405) | 199 | 15% |
| And the last rounds share what remains (seeds 500 to 505). It gave up a site whose first merge was due | 203 | 10% |
| Half a round, and all in the second half (seeds 600 to 605) | 208 | 8% |
| **And the graces are reserved** (new seeds 700 to 705) | 193 | 5% |

In the scenarios where many sites are slow, or six links are, every site is still merged in 35% of the rounds.
`few_slow_sites_at_most_double_a_run_that_merges_each_of_them` replaces this scenario's test of a third, which still applies with a finish-by time.

**Cost.** A very slow site is merged less often. The bound is relative to the run's own quorums, and a new leader starts it again.

# Slow links, 1,000 sites and power loss on separate machines

## Problem

At `8f6ed58`, six links of 1 Mbit/s made the median round at the 20 MB width 83 s, the leader of 1,000 agents reached
838 MB, and 0 of 120 agents resumed after a power loss. The fixes had been checked only in simulation and on loopback.

## Setup

The release build of `f4ae933`, before the learner's last tuning. Each figure is one run, with default step counts and
logs of `--scale 0.2`. Three replicas had 8 cores each. Agents were pinned to the cores of 15 machines with 8 cores and 6
with one, at a round trip of 40 ms with 1% loss and an MTU of 60,000. All processors had BF16; an AVX2 PC trains slower.

## Slow links

`generate --sites 120 --scale 0.2 --seed 300`, `critic_widths` of 3 x 1110, 12 rounds, one core for each site. That width
is now one F16 critic, so an upload is 5.05 MB. The six slow sites each had a machine capped at 1 Mbit/s. The others had
a `SiteProxy` of 10 or 20 Mbit/s.

| | Throttled | Unthrottled |
|---|---|---|
| Median round (target 35 s) and longest | 19.1 and 30.0 s | 12.1 and 16.7 s |
| Rounds that merged each slow site (target 3) | 4 | |
| Rounds that merged each other site | 7 to 12 | 6 to 12 |
| Merged uploads; stale ones | 1,291; 0 | 1,074; 0 |
| Held-out cost (best plant 120.0, ceiling 108.7) | 114.20 | 114.48 |
| Replicas' peak memory | 270, 290 and 236 MB | |

The throttled night merges more uploads, since the wait for the slow links lets every other site report. The nights'
first versions scored -124.0 and -116.7, from 100 and 88 uploads. Both were within 0.2 of each other by round 6.

## 1,000 sites

The field form with the fleet check, 16 rounds, and 8 agents on each core (seeds from 300, one for each core).

| | 120 sites | 1,000 sites |
|---|---|---|
| First round | 27.8 s | 23.5 s |
| Median round (target: twice that of 120) | 2.16 s | 3.49 s, 1.6 times |
| From the seal to the publication | 0.3 s | 1.3 to 2.1 s in rounds 2 to 5 |
| Replicas' peak memory (target 500 MB) | 101, 64 and 69 MB | 452, 466 and 243 MB |

The leader lost power in round 12 and stayed down. Its successor was elected within a second, the round took 3.9 s, and
the run released version 16 with no round refused. These times are from the replicas' logs; this ledger was not audited.
`audit` found no violation in the other nights.

The merge and the check on the leader are most of the difference in time. The margin in memory is 7%, and the leader
stores an estimate for each site, state and action, so a task with more than three actions would probably exceed 500 MB.
`burst.py --networks default --form field --site-count 1000` at `9707ccc` gave 456 MB, so it is a fair local substitute.

## Power loss at the sites

The machines of 112 agents lost power and their unsynced writes after round 24, at the default width. After the restart,
111 logged that they had resumed the learner's state. The other had sent the upload in its outbox, and was stopped with
the test before it had imported its log again. Round 25 merged all 112, and the score went from -107.84 to -107.83.

## Figures of `8f6ed58` that were not measured again

| | |
|---|---|
| 120 simultaneous uploads of 20 MB until all are acknowledged, on 8 cores | 2.36 s; roofline 1.8 s; Flower's round 14.6 s and 21 GB |
| The default night on 32 cores | 122 s, 1.10 to 1.27 times its arithmetic |
| A global policy of 3 x 900, from the last upload to the publication | 7.0 s, against a target of 3 s |
| `benchmarks.scaling.stragglers` | mean ratio 0.97 to 1.00; 2 of 120 rounds above 1.25 |
| `benchmarks.scaling.year`: `status`, `audit`, `backup`, `restore`, two empty replicas | 0.05, 15, 72, 45 and 25 s |

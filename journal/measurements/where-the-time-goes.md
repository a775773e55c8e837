# Where the time of a night with 15,000 sites goes

## Question

How long do 30 rounds with 15,000 uneven sites take on three replicas of 8 cores, and what do the replicas do meanwhile?
The development machine is saturated, so this needs an idle one. The smallest that holds the replicas and the generators has 32 cores.

## Setup

`python3 -m benchmarks.scaling.city` has the commands. One virtual machine with 32 cores (AMD EPYC, BF16) ran three replicas, each pinned to 8 cores,
and four generators on the other 8. The replicas shared one ext4 disk, which wrote 0.81 GB/s (0.37 in a first test).

- **Real:** the replicas, each site's certificate and TLS connections, the agent's client, decisions and progress tracker, and the default timing.
- **Recorded:** 24 real agents of `generate --form buildings` ran 30 rounds, each on its own core. Their first round took 2.2 to 4.7 s, and later ones 0.05 to 0.4 s.
  An upload has 54 kB, and a model 25 kB.
- **Emulated:** a site sleeps for one agent's recorded time and sends its upload under its own header. The time varies by 30% between sites.
  0.9% of the sites are four times slower, 0.1% ten times, and 0.5% also list their uploads five times a second.
- **Missing:** slow links, round trips and loss, the sites' disks, and the derivation of their policies. The merge sees 24 distinct logs.

## The limit

A round that merges 95% of the sites handles 14,250 uploads.

| Resource | Count | Seconds a round |
|---|---|---|
| Disk | Two copies: 1.54 GB at 0.81 GB/s | **1.9**; 0.63 with one such disk for each replica |
| CPU | 0.6 ms an upload for TLS, hashes, TCP, scoring and Raft, on 24 cores | 0.36 |
| Before the first upload | Download and the fastest training | 0.1 |
| After the last | Merge and check, from `docs/performance.md` | 0.2 |

Disk and CPU overlap, so a later round needs 2.2 s. The first needs 5.5 s, since 95% of the sites have trained after 5.3 s.
**The limit of the night is 69 s on this machine**, and 33 s with three disks. The 0.6 ms are computed from measured rates of one core, for an upload of 71 kB.

## Before any change (`e6e0d26`)

One run. A second profiler ran during three of the first eight rounds. Each of the 382,095 receipts has its outcome in the ledger, each version's
count equals the receipts that name it, and `audit` passed.

| Night | Limit | Ratio | Later round p50, slowest | Sites merged | Replicas' CPU an upload | Polls an upload | Peak memory, descriptors |
|---|---|---|---|---|---|---|---|
| **508 s** | 69 s | **7.4** | 15.8, 31.6 s | 84% | 18.4 ms | 7.9 | 1,051 MB; 15,821 |

| End of the phase, s after the round opened | First round: 50% | 90% | Last | Median later round: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Notice the round | 0.39 | 1.75 | 6.67 | 0.49 | 1.11 | 2.52 |
| Download the model | 8.82 | 10.54 | 12.29 | 1.54 | 2.34 | 3.43 |
| Train | 12.27 | 14.65 | 23.10 | 2.07 | 2.82 | 6.42 |
| Upload until acknowledged | 15.76 | 19.82 | 24.92 | 8.99 | 15.74 | 18.05 |
| Quorum; seal; publication | | | 16.9; 21.0; 21.8 | | | 8.7; 14.0; 15.8 |
| Fetch the release, s after the night's end | | | | 2.81 | 4.64 | 6.58 |

| Request, s | p50 | p99 | Slowest |
|---|---|---|---|
| Model download | 0.92 | 9.11 | 11.82 |
| Upload | 6.60 | 22.85 | 30.24 |
| Poll, beyond its wait | 0.07 | 2.40 | 10.00 |

The next table covers the later rounds, from the opening until 90% are acknowledged. `perf` divides the replicas' CPU time by its kernel frames, and
`/proc/stat` gives the idle time. The rest is time that the host took, interrupts and the profiler.

| Share of the 8 cores | Computing | Sending and receiving | In the file system | Idle while the disk works | Idle | Rest |
|---|---|---|---|---|---|---|
| Leader | 55% | 4% | 6% | 7% | 19% | 9% |
| Each follower | 47% | 3% | 7% | 8% | 24% | 11% |

The generators were busy for 52% of their cores. About a fifth of the replicas' CPU time is glibc's allocator, and another fifth wakes and switches threads.
Scoring, the only arithmetic, is 13%.

| Sites of later rounds, mean s | Notice | Download | Train | Upload | Slow machines among them |
|---|---|---|---|---|---|
| First 90% | 0.77 | 0.97 | 0.36 | 6.91 | 0.6% |
| Next 9% | 1.01 | 1.44 | 0.46 | 13.55 | 2.4% |
| Last 1% | 1.02 | 1.54 | 0.49 | 14.53 | 4.0% |

**The last sites were last because they waited for the others.** 96% of the last 1% are ordinary machines, and no fault occurred. A site trains for 4% of its
cycle. Inside a replica, an upload takes 0.07 s to receive, 2.84 s for one of 40 buffers and its validation, 0.13 s for its copies and 0.13 s for the commit.
The other 4 s pass before that, in handshakes and in the queue for one of 1,024 upload slots. Each buffer is held for those 0.13 s, so a replica admits
300 uploads a second. The replicas are busy with overhead and wait for each other, so the first step is to give them less to do.

## After the local changes (just before `6860f2c`)

[The changes](../decisions/cluster/request-cost.md) have each one's gain, and three alternating runs of both builds. This is one run on another machine of the same kind,
with a new recording, seed 2 and eight generators. The learner and the planner have changed meanwhile too: a first round trains for 1.3 to 3.7 s and a later one for 0.03 to 0.29 s, so the limit is 68 s.
That still assumes 0.81 GB/s, although one test of this disk gave 0.42. All 434,471 receipts have their outcomes, and `audit` passed.

| Night | Limit | Ratio | Later round p50, slowest | Sites merged | Replicas' CPU an upload | Polls an upload | Peak memory, descriptors |
|---|---|---|---|---|---|---|---|
| **161 s** | 68 s | **2.4** | 4.5, 11.6 s | 97% | 5.5 ms | 2.5 | 1,369 MB; 16,112 |

| End of the phase, s after the round opened | First round: 50% | 90% | Last | Median later round: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Notice the round | 0.21 | 0.52 | 1.31 | 0.20 | 0.52 | 1.07 |
| Download the model | 2.88 | 3.57 | 4.95 | 0.54 | 0.98 | 1.44 |
| Train | 5.10 | 6.44 | 8.24 | 0.71 | 1.13 | 1.65 |
| Upload until acknowledged | 5.21 | 6.48 | 8.85 | 2.08 | 3.41 | 3.93 |
| Quorum; seal; publication | | | 5.5; 6.9; 7.5 | | | 2.2; 3.7; 4.5 |
| Fetch the release, s after the night's end | | | | 1.13 | 1.79 | 2.65 |

| Request, s | p50 | p99 | Slowest |
|---|---|---|---|
| Model download | 0.33 | 2.96 | 4.83 |
| Upload | 1.27 | 2.76 | 3.74 |
| Poll, beyond its wait | 0.06 | 0.96 | 3.82 |

| Share of the 8 cores, until 90% | Computing | Sending and receiving | In the file system | Idle while the disk works | Idle |
|---|---|---|---|---|---|
| Leader | 73% | 7% | 5% | 5% | 11% |
| Each follower | 67% | 5% | 5% | 7% | 16% |

| Sites of later rounds, mean s | Notice | Download | Train | Upload | Slow machines among them |
|---|---|---|---|---|---|
| First 90% | 0.23 | 0.31 | 0.16 | 1.22 | 0.9% |
| Next 9% | 0.36 | 0.67 | 0.25 | 2.28 | 1.8% |
| Last 1% | 0.48 | 0.77 | 0.24 | 2.28 | 5.6% |

The last sites still wait for the others, now because the replicas' cores are busy. The generators use half of theirs, and all of them in the first 4 s of round 1.

## Beyond

The build after the local changes, one run for each row. A process could open 20,000 files here; the packaged service allows 65,536, which was not measured.

| Case | Result | Check |
|---|---|---|
| 20,000 sites, 9 rounds | Rounds 5 to 9 take 5.7 to 7.0 s; 97% merged; acknowledgement p99 3.9 s | Passed |
| 25,000 sites | Five rounds of 12 to 21 s. **Round 6 was still open after 96 s**, when the benchmark cancelled the run | Passed |
| 15,000 sites, the leader paused for 30 s at half the quorum of round 9 | Usual round 4.0 s; then 5.5, 4.1, **9.5** and 7.5 s; slowest upload 18 s | Receipts passed. The audit found no violation, but the leader was still paused |
| The same, with 17 rounds | Usual round 3.3 s; then 4.9, 3.0, **24.5** and 5.1 s; slowest upload 31 s | Passed |

## With batches, patches and one connection for each site

[The changes](../decisions/cluster/batched-admission.md) have the alternating runs. This is one run with a new recording, seed 2 and a profiler. Uploads have 44 kB from round 3 on, so two copies of 95% are 1.25 GB.
At 0.81 GB/s a later round needs 1.85 s, and the night about **59 s**. One test of this disk gave 0.26 GB/s, but the run itself wrote 0.35. All 396,654 receipts have their outcomes, and `audit` passed.

| Night | Limit | Ratio | Later round p50, slowest | Sites merged | Replicas' CPU an upload | Polls an upload | Peak memory, descriptors |
|---|---|---|---|---|---|---|---|
| **109 s** | 59 s | **1.9** | 3.1, 5.4 s | 88% | 4.2 ms | 1.7 | 1,694 MB; 5,287 |

The limit counts 95% of the sites. For the 88% that were merged, the ratio is 2.0.

| End of the phase, s after the round opened | First round: 50% | 90% | Last | Median later round: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Notice the round | 0.74 | 1.50 | 2.75 | 0.23 | 0.64 | 1.54 |
| Download the model | 2.25 | 2.78 | 3.52 | 0.82 | 1.32 | 1.92 |
| Train | 4.53 | 5.68 | 7.55 | 1.13 | 1.59 | 3.79 |
| Upload until acknowledged | 4.82 | 5.89 | 9.92 | 1.81 | 2.35 | 4.32 |
| Quorum; seal; publication | | | 5.1; 6.0; 6.7 | | | 1.8; 2.2; 3.1 |
| Fetch the release, s after the night's end | | | | 1.55 | 2.02 | 2.23 |

| Request, s | p50 | p99 | Slowest |
|---|---|---|---|
| Model download | 0.55 | 1.85 | 3.11 |
| Upload | 0.59 | 1.72 | 3.31 |
| Poll, beyond its wait | 0.13 | 0.93 | 2.10 |

| Share of the 8 cores, until 90% | Computing | Sending and receiving | In the file system | Idle while the disk works | Idle |
|---|---|---|---|---|---|
| Leader | 76% | 5% | 5% | 2% | 10% |
| Each follower | 65% | 4% | 5% | 3% | 19% |

| Sites of later rounds, mean s | Notice | Download | Train | Upload | Slow machines among them |
|---|---|---|---|---|---|
| First 90% | 0.30 | 0.51 | 0.29 | 0.61 | 0.7% |
| Next 9% | 0.35 | 0.83 | 0.35 | 0.97 | 1.8% |
| Last 1% | 0.41 | 0.85 | 0.46 | 0.89 | 10.2% |

Nine of the last ten sites are ordinary machines, which were last in the queue of downloads. The generators used 81% of their cores, so some of the wait is theirs.

## What stood in the way of 0.4.0

1. **CPU spread over every request**, at 4.2 ms an upload against a roofline of 0.6. Scoring is 1.2 ms of it, and no other part exceeds an eighth.
2. **The serial end of a round** takes 0.9 s against 0.2. The merge on the leader is 0.65 s of it.
3. **The default grace** seals a round at 88% of the sites. With `grace_percent` 50, a round takes 3.8 s and merges 99.8%.

[The shards' entry](../decisions/cluster/shards.md) has 50,000 sites on separate machines, with faults.

## Questions for separate machines, after 0.4.0

On separate machines at 40 ms and 0.5% loss, 0.4.0 needed 476 s for this night, against a limit of 201 s. Loopback has no round trip, no loss and no cost for each packet, so it cannot answer these:

1. Does each change of the traffic, the seal and the admission shorten that night, and does it take at most half of 0.4.0's time on the same machines?
2. Do 30,000 and 40,000 sites keep the throughput, and what does a fault at the peak cost?
3. How near to their network's limit are 50,000 sites with six shards?

The first two need three replicas of 8 cores and six generators of 4. The third needs six more nodes, and twice the generators.

### Setup

The shipped binary with default settings, and so with segments of 1,200 bytes. Each replica has its own virtual machine, with 8 cores and 20,000 descriptors, and the sites are at 40 ms with 0.5% loss each way.
Both builds replay their own recording of the same 24 buildings, with the same training times. The new build is `1abe17bb`, and its seeds were not used for tuning. Rounds count from opening to opening.
In every run below, each receipt has its outcome, and `audit` passed.

The machines' network is a tunnel with a cost for each packet. On earlier machines of this kind, `iperf3` moved 50 to 85 MB/s through a replica, in both directions together; a review had measured 117.
Processors differ by up to a factor of two, and the host took up to 19% of a replica's time, and 40% of one shard's.

**The limit.** The least congested night needed 52 kB at the interfaces for each upload, polls and ACKs included. For 30 rounds of 14,250 uploads that is 7.4 GB a replica, or 87 s at 85 MB/s.
The first training and 0.4 s a round add 17 s, so the limit is **104 s**, or 80 s at 117 MB/s. The disks needed about 45 s at 320 MB/s, beside that.

### 15,000 sites, beside 0.4.0

Each pair ran on its own nine machines, in the order shown.

| Seed | Build | Night, s | Merged: mean, least | Merged a second | Seal to opening, s | kB, packets an upload | CPU an upload, ms | Raft term | Copies sent; resent whole |
|---|---|---|---|---|---|---|---|---|---|
| 11 | 0.4.0 | 432 | 86, 64% | 893 | 2.34 | 242, 310 | 5.8 | 8 | |
| | New | **118** | 98, 96% | 3,715 | 0.61 | 52, 73 | 2.7 | 1 | 1.01; 0.04 |
| 12 | New | **173** | 99, 97% | 2,575 | 0.93 | 72, 95 | 3.2 | 1 | 1.03; 0.18 |
| | 0.4.0 | 451 | 87, 67% | 869 | 1.90 | 253, 329 | 6.1 | 15 | |
| 13, profiled | 0.4.0 | 666 | 85, 63% | 572 | 2.90 | 278, 384 | 10.2 | 22 | |
| | New | **173** | 99, 97% | 2,564 | 0.79 | 58, 81 | 3.8 | 1 | 1.03; 0.08 |

The night takes 26 to 38% of 0.4.0's time, and 1.1 to 1.7 times the limit (1.5 to 2.2 at 117 MB/s). The next tables are of seed 13.

| End of the phase in the median later round, s | 0.4.0: 50% | 90% | Last | New: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Notice the round | 0.34 | 0.98 | 20.8 | 0.32 | 0.86 | 4.72 |
| Download | 2.98 | 10.4 | 35.5 | 1.51 | 3.03 | 5.61 |
| Train | 3.04 | 10.4 | 35.5 | 1.57 | 3.10 | 6.54 |
| Upload until acknowledged | 14.8 | 21.9 | 45.2 | 2.47 | 3.65 | 7.23 |
| Quorum; seal; publication | | | 12.7; 17.9; 21.2 | | | 2.5; 4.0; 4.8 |
| First round's acknowledgements | 21.4 | 40.4 | 81.1 | 8.12 | 12.2 | 15.4 |
| Fetch the release, after the night | 2.63 | 4.69 | 19.5 | 1.51 | 1.77 | 3.54 |

| Request, s | 0.4.0: p50 | p99 | New: p50 | p99 |
|---|---|---|---|---|
| Download, with its admission | 2.32 | 20.5 | 1.11 | 4.39 |
| Upload | 10.5 | 32.1 | 0.82 | 5.65 |
| Poll, beyond its wait | 1.03 | 12.1 | 0.46 | 2.06 |

| Share of a replica's cores until 90% are acknowledged | Computing | Sending | Files and disk wait | Idle | Tunnel and host | Interface, MB/s |
|---|---|---|---|---|---|---|
| 0.4.0 | 20% | 2% | 2% | 46% | 30% | 54 |
| New | 43% | 2% | 1% | 33% | 22% | 56 |

The interfaces are as busy as before, and now carry four times as many uploads. **The last sites waited for the others:** 97% of the last 1% are ordinary machines, which waited 2 s longer for their turn in the window.

The steps, each one run of 4 to 10 rounds on other machines, so they include much of the first round. Each decision has its own changes' gains, where they were measured:
[traffic](../decisions/cluster/site-traffic.md), [seal](../decisions/cluster/seal-follows-arrivals.md), [serial end](../decisions/cluster/serial-end.md), [overload](../decisions/cluster/overload.md) and [requests](../decisions/cluster/request-cost.md).

| Build | Adds | Merged a second: 15,000 | 40,000 | 50,000 with shards |
|---|---|---|---|---|
| `23ac4c06` | Pings without heartbeats | 1,029, at 74% | | |
| `ec66c36d` | Patches as copies, the grid, the seal, the window | 2,036, at 98% | 862 | |
| `84d410a9` | Retained bases, turns by count, a shorter merge | 2,047 | 2,074 | 1,139 |
| `6cbed850` | No lookup rereads a large page | | | 3,285 and 3,115 |
| With `ebf81655`, since reverted | No penalty after a late ping | | | 3,047, on the machines of the 3,115 |

### Loopback

Three alternating runs of each build on one idle machine with 32 cores, seed 21.

| Build | Night, s | Least merged | Merged a second | Seal to opening, s | Slowest round, s | CPU an upload, ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 106, 107, 105 | 67 to 71% | 3,225, 3,203, 3,251 | 0.87 to 0.92 | 31 to 32 | 3.4 |
| New | 107, 102, 113 | 96% | 4,176, 4,382, 3,961 | 0.64 to 0.71 | 4.8 to 5.2 | 2.7 to 2.9 |

The medians differ by a factor of 1.295, and the night is no shorter: its rounds hold 99.7% of the sites instead of 76%.

### More sites, and faults

One run each, on different machines.

| Load | Duration, s | Later rounds, s | Least merged | Merged a second; in each fifth of the later rounds | Peak GB of a node: first fifth, last | Descriptors |
|---|---|---|---|---|---|---|
| 30,000 | 596 | 6 to 20 | 96% | 3,081; 3,109, 3,466, 4,016, 3,055, 2,617 | 2.1, 2.8 | 13,948 |
| 40,000 | 662 | 12 to 25 | 96% | 2,187; 2,075, 2,349, 2,277, 2,776, 2,236 | 2.2, 3.0 | 19,000 |
| 50,000, six shards | 384 | 8 to 20 | 96% | 3,810 | 2.1 in all | 11,934 |

None had an election. The shards' limit, counted as above, is 162 s, so they need 2.4 times that.

| Fault for 15 s at half the quorum | 15,000 sites, usual round 5 s: that round and the next two, s | 40,000 sites, usual round 19 s |
|---|---|---|
| The leader is paused | 11.6, 9.1, 7.7 | 32.9, 31.3; then cancelled by the benchmark's timeout |
| The leader is killed | 8.3, 6.8, 7.2 | 46.7, 35.3, 20.7 |
| A follower is stopped for 90% of the time | 11.7, 8.6, 5.3 | Not run |

120 uploads of 20 MB took 18.3 to 20.2 s in four rounds on two clusters, without an election. The review's limit was 20 s, and its 0.4.0 needed 44 s; that build was not run again.

### What stands in the way

1. **A copy that changes its holder loses its patch's base**, and costs 44 kB instead of 5. That happens to 4 to 18% of the copies on three replicas, and to a third or more with six shards, whose uploads need 105 kB. It is also most of a fault's cost.
   I blamed the penalty of 10 s after one late ping. But without it, 236,000 copies were resent instead of 222,000, so the cause is still unknown. Preferring the base's holders is untried, since the ledger forgets them when a round closes.
2. **Polls and ACKs** are over half of the bytes. An upload has 1.6 to 2.6 polls, and more in a longer round, which lengthens it further.
3. **The first round** takes 12 to 14 s, since its uploads have no base.
4. **The serial end** is 0.6 to 0.9 s of a round with 15,000 sites, and 2.0 s of 12 with shards. So the shards' network limits them before the leader does.
5. **Memory grows by 15 to 40% in ten minutes** with 30,000 and 40,000 sites. It is [the allocator's free blocks](memory-of-long-runs.md), which level off in a smaller fleet.

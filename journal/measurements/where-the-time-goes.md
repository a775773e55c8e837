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

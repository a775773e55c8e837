# The upload path

## Problem

120 sites send 20 MB each at the same moment. Each upload must be validated and fsynced on two of three replicas before
its acknowledgement, with each replica under 1 GB (missed in 0.2.0; see "Memory") and status requests
under 100 ms. On one disk at 2.6 GB/s, the 4.8 GB
of durable writes take 1.8 s.

## Design

A body streams to a staging file in 256 KiB blocks, hashed on the way. It is then read back from the page cache into a
pooled buffer, validated, and sent to the peer from that buffer while the local copy is fsynced. The pool holds 160 MiB,
so about eight uploads are in this stage and the rest wait on disk. These alternatives were not built:

| Option | Why not |
|---|---|
| Keep each body in memory | 2.4 GB for one burst |
| Forward to the peer while receiving | a 1 Mbit/s site would hold a peer connection for minutes, and malformed uploads would be copied |
| Map the file instead of reading it | a file that is truncated underneath kills the process with SIGBUS |

## Measurements

`taskset -c 0-7 python3 benchmarks/coordinator/burst.py` and `benchmarks/peers/flower_round.py` ran alternately at commit
72455b5, on a quiet AMD EPYC with AVX2. The replicas and the generator share the 8 cores and one disk.

| | Run 1 | Run 2 | Run 3 | Peak memory |
|---|---|---|---|---|
| All acknowledged, s | 2.99 | 2.85 | 3.07 | 599 MB |
| Status p99, ms | 10 | 11 | 12 | |
| Flower's rounds 1 and 2, s | 38.0, 21.3 | 17.5, 13.8 | 20.2, 15.0 | 21 GB |

No election happened. Flower's round includes its download and average, so compare [scoring.md](scoring.md) too.

With `--networks wide-critics --kill-after-seconds 1`, killing the leader delayed the last acknowledgement by 0.8 s in
each run, and the round by 1.7, 0.7 and 1.4 s.

A profile of a burst is flat. Apart from scoring, thread wake-ups take 10%, copies in user space 9%, BLAKE3 8%, copies
from the kernel 5% and AES 4%. Larger blocks would save wake-ups at the price of memory for each connection; not tried.

## Memory

I expected the buffer pools to bound memory, and they did not. These are the leader's peaks in MiB, from one run each on
a busy machine:

| glibc setting | Round 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| default | 504 | 712 | 770 | 860 | 954 | 1,015 |
| mmap threshold 2 MiB, trim threshold 4 MiB | 535 | 687 | 700 | 700 | 700 | 700 |
| **mmap threshold 1 MiB** | 369 | 511 | 527 | 555 | 559 | 575 |

glibc raises its mmap threshold after each large free, and each thread's arena then keeps what passed through it. Fixing
the threshold cost no CPU time that I could measure.

Memory still grows with concurrent connections. With 333 uploads of 20 MB at once on each of three replicas, the peaks
were 1.4 to 1.5 GB, against 0.5 to 0.8 GB with 83 on each of twelve nodes. That was before the limit on arenas. The likely
cause is each connection's block and HTTP read buffer, which `axum::serve` cannot cap; I did not confirm it.

At 85c7974, on separate machines with 120 uploads of 20 MB and
one replica down, the other two peaked at 1.5 GB (one run). [The scoring threads caused that](../../bugs/fixed/cluster/bug-upload-burst-memory.md).

## The HTTP read buffer

The burst took 3.2 s (3.2-4.0) at 33eab30, against about 3.0 s at 72455b5, on different machines. I suspected the new
64 KiB `MAX_BUFFER_BYTES`, and timed it (43550cc) alternately with 256 KiB (1755922) on an idle AMD EPYC with 8 cores in use.
The commands were `burst.py --networks wide-critics --round-count 2` and `burst.py --networks default --site-count 1000`.

| Three runs each | 64 KiB | 256 KiB |
|---|---|---|
| 120 x 20 MB, all acknowledged, s | 3.07, 3.08, 2.64 | 3.03, 3.00, 3.24 |
| Last acknowledgement to close, s | 10.13, 9.49, 8.34 | 9.64, 9.83, 11.38 |
| Status p99, ms | 13, 11, 11 | 17, 13, 15 |
| Peak memory of a replica, MB | 465, 478, 476 | 500, 481, 487 |
| 1,000 sites, leader's peak, MB | 649, 664, 640 | 681, 667, 683 |
| 1,000 sites, worst round's status p99, ms | 60, 101, 131 | 89, 71, 57 |

The guess was not confirmed. The larger buffer's median lies inside the smaller one's range, and it costs the leader about
30 MB at 1,000 sites, so be42553 restores 64 KiB. The apparent regression is smaller than the spread between runs.
No election happened. Every 20 MB round's merged policy was refused as `below_previous`, after the acknowledgements.

After each 256 KiB run, `benchmarks/night.py fleet` ran the default night on all 32 cores: 133.8, 145.9 and 129.9 s, each
with an avoidable cost of 107.17 and no lost upload. The host was contended during the slowest. It was not timed with 64 KiB.

## Writeback during the transfer

In a burst all bodies advance together and end together, so the first fsync came over a second after the first byte, and
the disk was idle until then. Commit d9aae57 holds the variants that I tried. They alternated with c80fd53 on 8 idle AVX2
cores, in three runs of two rounds of `burst.py --networks wide-critics`:

| Variant | All acknowledged, s |
|---|---|
| c80fd53 | 3.08 (2.71-3.28) |
| `sync_file_range` after each 2 MiB | 2.75 (2.71-2.80) |
| That, the body polled in the connection's task, and a 16 KiB read buffer | 2.87 (2.79-2.92) |
| That, the body polled in the connection's task, and blocks of 512 KiB | 2.66 (2.55-2.83) |

The writeback and the larger blocks were kept. I had blamed the wake-ups on the hand-over of each chunk to a spawned task,
but polling in place changed nothing by itself on a loaded Zen 5 (4.18 and 4.16 s, against 4.19 and 4.16). `SCHED_IDLE`
for the scoring threads gave about 3.5 s there. It was not kept, since the sites of a `local` night would starve scoring.

**The gain did not repeat on the next machine**: 2.96 s (2.73-3.01) for c365385, against 2.97 s (2.73-3.14) for c80fd53.
Flower took 25.8, 14.7 and 14.9 s beside those runs. Nor did it on a third machine, with 3.37 s (2.79-3.55) for 9e4af86
against 3.41 s (3.32-3.58). The gain is therefore smaller than the spread between runs, if there is one.

On that third machine Flower took 15.9 s (14.9-24.9), so the ratio of 4.7 missed the target of 5. On a fourth, 9e4af86 took
2.68 s (2.22-2.84), alternating with 2.36 s (2.34-2.63) for ac5d08b, and Flower 14.6 s. The target is met there because of
the machine, and not because of a change.

After the bodies have ended, scoring gets 40% of the cores, so that phase is bound by latency and the disk. Copying to the
peer during the transfer would shorten it, at the costs listed under Design.

## What the leader holds at 1,000 sites

`heaptrack` at the leader's peak in round 2 of `burst.py --networks default --site-count 1000`, at c80fd53. The heap was
539 MB of 627 MB resident.

| Allocation | MB | Outcome |
|---|---|---|
| Decoded scores, with local policies and state summaries | 303 | Needed by the merge |
| The merge's supports | 49 | Needed by the merge |
| Encoded scores for the next leader, meant to be 40 MB | 72 | The encoder's spare capacity was not counted. It is now dropped, and the leader caches none of its own |
| Read buffers of the sites' connections | 37 | Kept. 16 KiB saved about 35 MB a node, and cost the burst 4% |
| Read buffers of connections to other nodes | 19 | Bounded by the scoring slots |

On the idle machine the leader's peak fell from 629 MB (627-678) to 569 MB (563-575), and a follower's by about 15 MB.

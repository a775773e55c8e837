# The upload path

## Problem

120 sites send 20 MB each at the same moment. Each upload must be validated and fsynced on two of three replicas before
its acknowledgement, with each replica under 1 GB and status requests under 100 ms. On one disk at 2.6 GB/s, the 4.8 GB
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

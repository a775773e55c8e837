# Batched admission

## Problem

With 15,000 sites an upload cost the replicas 5.5 ms of CPU time, against a target of 1.5 and a roofline of 0.6. Each had its own copy request, Raft entry and score request.
The development machine is saturated, which distorts batch sizes and rounds, so all figures are from idle machines with 32 cores.

## Design

One `Batcher` serves the copies, the commits, the score requests and the sites' read barriers. After a batch it pauses for 1 ms for each item, at most 20 ms (4 for barriers). So a small
fleet hardly waits, and no batch waits for the previous one's reply. A batch of copies holds [patches](site-traffic.md), and becomes a [segment](upload-segments.md). `RecordUploads` applies the checks of `RecordUpload` to each upload.

Not built: bitmaps and a Merkle root in the ledger. Raft and its application were 10% of the CPU time after batching. A site's audit therefore still downloads whole upload lists.

## Results

Three replicas with 8 cores each, in this order on one machine. The old build is `f2dfc6be`. The new one also has [patches](site-traffic.md), [one connection for each site](shards.md), paced downloads, and no wait for the slowest 0.5%.
The last four runs were cancelled after 50 or 70 s. Every receipt had its outcome, and `audit` passed.

| Build, seed | Later round p50, slowest, s | Merged | Merged uploads a second | CPU an upload, ms | Acknowledgement p99, s |
|---|---|---|---|---|---|
| New, 2 | 3.1, 5.4 | 88% | 4,260 | 4.2 | 1.7 |
| Old, 11 | 5.9, 7.2 | 93% | 2,370 | 6.0 | 4.0 |
| New, 11 | 3.4, 4.0 | 91% | 4,010 | 4.0 | 1.6 |
| Old, 12 | 4.1, 9.4 | 94% | 3,450 | 5.1 | 2.4 |
| New with `grace_percent` 50, 12 | 3.8, 4.9 | 99.8% | 3,960 | 4.2 | 1.7 |

The default grace ends before the last paced uploads arrive. The third pair of runs, each change's gain by itself, and the baseline `7f8e57a` were not measured.

## Wrong guess

**Batching removes most of the cost.** By itself it left 5.5 ms, in one run on a host that took 40% of the cores' time. That profile was flat: scoring 20 to 27%, wakeups 8 to 12%, allocation 9%,
page faults and TLB flushes 7%, reads of the ledger 8%. The cost follows the number of a site's requests, and scoring alone takes 1.2 ms.

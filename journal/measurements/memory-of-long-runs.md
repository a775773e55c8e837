# A node's memory in a long run

**Question.** With 30,000 sites, a replica's memory grew by 15 to 40% in ten minutes. Does it level off, or would a node run out of memory after many nights?
That needs half an hour under full load, on machines that nothing else uses.

**Answer.** It levels off, at up to three times what glibc's allocator alone needs. No leak was found.

**Method.** `benchmarks.scaling.city` ran 4,000 sites against three replicas of dc2c047e, over loopback on a machine with 8 cores. Each row is one run, on its own machine. The cells are the anonymous resident memory of the leader and of the larger follower, in MB.

| Allocator | After 1 minute | 3 | 5 | 7 | 8.5 | Rounds |
|---|---|---|---|---|---|---|
| As shipped: mimalloc up to 32 kB | 809, 509 | 1,167, 787 | 1,333, 989 | 1,349, 1,034 | 1,234, 1,029 | Over 160 |
| The same with `MIMALLOC_PURGE_DELAY=0` | 775, 589 | 951, 771 | 1,027, 840 | 1,059, 796 | 991, 775 | Over 212 |
| glibc alone | 352, 355 | 389, 380 | 435, 437 | 456, 374 | 450, 400 | Over 160 |

The plateau came after 5 minutes, so the runs ended early. With 30,000 sites it was not reached in the earlier ten minutes, and that size was not repeated.

**The live heap.** heaptrack followed a follower with 500 sites for 150 rounds. Three parts grew, and each has a bound: redb's caches (32 MB a file), the Raft log (32 MB and one checkpoint),
and the index of the retained uploads (140 bytes each, within `upload_retention_bytes`). The rest is free blocks that mimalloc keeps for over 100 threads, which is inferred from the last row.

**Why the allocator stays.** On one machine, 130 rounds took 228 s with it and 313 s without, at 2.3 and 3.3 ms of CPU time an upload; one run each. A limit of 2 kB for mimalloc still peaked at 1,182 MB.

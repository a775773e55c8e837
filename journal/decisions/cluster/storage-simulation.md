# The seeded simulation runs the real storage and recovery

**Problem.** The simulation kept each ledger in memory, so no seed reached redb, the log's writer or a restart. The fault test reaches them, but tears no write within an fsync. Recoveries had only a model and hand-written cases.

## Design

| Part | Choice | Rejected, and why |
|---|---|---|
| Disk | A redb backend below the node's verifying one. A power loss replaces an fsync, and keeps each unsynced sector of 512 bytes, and the file's length, by chance | Mixing images of a file from before and after a commit: a commit can have several fsyncs, whose order that breaks. Failing at a random write: redb flushes in the order of a hash map, so no seed would replay |
| Replicas | The in-memory ledger answers reads, and each crash replaces it with what the files give. The existing checkers then judge the storage too | Real storage in every seed: 1.4 s of CPU a seed, so it is an option |
| Recovery | Every seed ends with a backup and the sites' copies from random indexes of its log, and the ledger's real commands | A disaster within the five minutes: the checkers assume versions without gaps |

Raft itself, snapshots between nodes and the archive are not simulated.

## Results

`pessimist-cluster-sim faults --storage --seeds 200` had 23,502 power losses, 38,299 torn and 31,625 lost writes, and no violation. That was after the fix of the
[one bug](../../bugs/fixed/cluster/bug-raft-file-growth-panics.md) that its first four seeds found. The checkers catch a disk that ignores fsync, a compaction before the ledger is durable, and a site that reports without its records.

Seed 1106 of 300 to 3299 failed the recovery's check: a late revocation of a site without a certificate lost against that site's returned suspension, whose position was of the new epoch. A revocation of the same key
now always applies.

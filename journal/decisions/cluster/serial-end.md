# From the seal to the next opening

## Problem

No site works between a round's seal and the next opening. That took 2.2 s of a 9.5 s round with 15,000 sites on separate machines (`23ac4c06`): a mean of 1.5 s for the last scores, 0.6 s for the merge,
0.2 s for the check and the copies of the merge state, and about 0.3 s for three ledger entries. With 40,000 sites the merge alone took 4.0 s.

## The merge

A temporary program scored and merged recorded uploads of 24 buildings under 15,000 or 50,000 names. The machine was saturated, so only CPU times mean much.
The resulting command, with the hashes of the model and both states, was the same before and after.

| Step at 15,000 sites | CPU ms before | Change |
|---|---|---|
| Identifiabilities, computed twice | 145 each, mostly on one thread | Each site with a noisy effect scanned the whole fleet, which is quadratic. A sorted list of opponents now decides most by a binary search |
| Medians and signs of each site's behavior estimates | Part of the above, and about 100 | Computed once, during scoring |
| Copies of the merge state | 30, and their deallocation | Clones share the sites' data, and unchanged statistics are not copied |
| Encoding both states | About 100 with that deallocation, on one thread | In parallel chunks; deallocated in the background |
| Units, coverage, constraints, history, participations | About 150, mostly on one thread | By site or column in parallel, or beside another step |

With 50,000 sites on 4 threads, the merge took 6.0 to 6.6 CPU seconds before, and 2.5 to 2.8 after; the wall times were 5.0 to 7.1 s and 1.1 to 1.2 s. With 15,000 the CPU time is about the same,
and the gain is in the parallel share. The changes were not timed one by one on an idle machine.

## The merge state

It has 420 bytes a site, and one connection between replicas carried 52 MB/s.

- **The refusal state** is as large, and was always copied too. The leader now runs the ledger's gate on a read-only view, and copies that state only for a refusal. If the ledger changes in between, a refusal keeps the parent's state.
- **The copy is a delta** from the previous state, by Zstandard with that as its prefix. For 15,000 random records of which 16 bytes change, 6.2 MB become 0.36 MB, for 25 ms at the sender and 9 ms at the receiver. A node without the base gets the whole file.
- **Scoring needs only the state distribution.** A node that held no copy, and so every shard, fetched and decoded the whole state before its first score. From 1,000 sites on, the leader stores the distribution alone for them.

## The last scores

A node has at most 640 requests open, which bounds its rate when the network delays each by a second. A node with half of its slots in use now gets only the uploads that no idle node holds.
Once the driver has waited 200 ms for a large fleet's scores, a second holder is asked too; that took 20 s. The hedge repeats at most the open requests. Neither was measured by itself:
before them, the smaller copies and the later seal had already cut the wait to 0.05 s, and to 0.25 s with faults.

Scoring itself takes 0.38 ms of CPU time an upload. The 1.2 ms in its histogram include the preemption of its low-priority threads. A third of it is matrix kernels, and no other part exceeds a fifth, so it was left alone.

## Result

Separate machines, one run each, with the other changes of the same hour. The first column already has the later seal and the smaller copies of uploads.

| Seal to next opening, p50 s; of that the merge | Before (`ec66c36d`) | After |
|---|---|---|
| 15,000 sites, with faults | 1.13; 0.76 | 0.74; 0.33 |
| 40,000 sites | 5.49; 4.00 | 1.84; 0.78 |

## What stands in the way

- The fits of the policy and of its context-free imitation take 15 and 65 ms on one thread, at any fleet size. The state could be copied during the second.
- The aggregation and the fleet check take about 180 ms of CPU time each, in parallel.
- Each node applies a publication on one thread, with about ten reads and writes for each site. Its upload list is now encoded beside that. Resolving the uploads lazily would need another ledger format.

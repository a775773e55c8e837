# Copies, hedging and deletion of blobs

## Problem

An acknowledged upload and a published model must survive any minority of failures, so their bytes are on f+1 disks
before the ledger names them. Three things can break that or stall it: a peer that hangs without closing its
connections, a deletion that removes a file which some node has just counted as a copy, and a membership change that
leaves the copies on nodes that are gone.

Options without a figure were rejected by reasoning, and were not built.

## Which nodes hold an upload

| Option | Verdict |
|---|---|
| Every replica | 1.5 times the writes with three replicas, the slowest disk sets the pace, and more nodes add no capacity |
| f+1 nodes, all by rendezvous hashing | the receiver is usually none of them, so each upload crosses the network once more |
| **The receiver, and f nodes by rendezvous hashing** | sites already spread over the nodes by the same method; the ledger records the holders, so nothing must recompute them |

A worker is a permanent Raft learner that runs the same code as a replica. A separate thin storage process would have
needed its own protocol for the roster, revocation, the open round and commits.

## A peer that hangs

A timeout that is short enough for a paused peer also fires on an overloaded machine, where it would abort every copy and
the retries would add to the load. So no suspicion cancels a request. A failed ping (every 250 ms, with a 1 s timeout) or
a slow transfer (2 s plus 10 MB/s) only starts a further attempt on the next node, and the first f+1 successes count. The
same function, `collect_successes`, serves copies, fetches, repair and scoring.

The memory budget is released when the upload's task ends, not when the last reference to its bytes goes. Otherwise a
connection to a paused peer, which keeps the bytes in its write queue, would hold the budget.

## Deletion

| Option | Verdict |
|---|---|
| Delete unreferenced files after a grace period, and touch a file when it is counted | a proposer that is paused for longer than the period commits a file that is gone |
| Record intents in the ledger before writing | a second commit for each upload |
| **Delete only what the ledger can never accept** | no clock, and a stale local ledger only delays the deletion |

Uploads are stored by round. A file goes when its upload is resolved, and a directory when its round is settled: the run
has ended or the round's base version is stale. A version blob is marked, and deleted after a later round has opened,
unless something has written or confirmed it since.

The first version deleted only settled rounds. That was wrong for a streak of refusals: no version is published, so no
round settles, and 2.4 GB per round would have piled up until the run ended. Resolved files now go singly too.

## Repair

Holders of models are not tracked after the commit. Every replica must have every model, so it compares its directory
with the ledger. Tracking would have cost one Raft entry per version and rejoin, 15,000 after a year.

A test found a gap between the two repair loops. The scrub at start-up saw no versions, and the loop that follows
publications began at the first version number that it read, a second later. A version 0 published in between stayed on
two replicas until the next daily scrub. The loop now starts at version 0, and only checks that files exist.

A membership change waits for verified copies, with one exception: a blob that no future replica can get. Waiting cannot
bring it back, and would keep the operator from repairing the cluster.

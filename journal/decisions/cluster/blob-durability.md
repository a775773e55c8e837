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
| **The receiver, and f nodes by rendezvous hashing**, of the site's name for a small upload | sites already spread over the nodes by the same method; the ledger records the holders, so nothing must recompute them |

A worker is a permanent Raft learner that runs the same code as a replica. A separate thin storage process would have
needed its own protocol for the roster, revocation, the open round and commits.

## A peer that hangs

A timeout that is short enough for a paused peer also fires on an overloaded machine, where it would abort every copy and
the retries would add to the load. So no suspicion cancels a request. A failed ping (every 250 ms, with a 1 s timeout) or
a slow transfer (2 s plus 10 MB/s) only starts a further attempt on the next node, and the first f+1 successes count. The
same function, `collect_successes`, serves copies, fetches, repair and scoring.

The memory budget is released when the upload's task ends, not when the last reference to its bytes goes. Otherwise a
connection to a paused peer, which keeps the bytes in its write queue, would hold the budget.

## A saturated link

When a node's own link is full, every copy is late, and the rule above sent each twice: 1.8 times the required copies with 15,000 sites. The burst of 120 uploads of 20 MB took 44 s against a limit of 20.

| Rule for a late copy | Verdict |
|---|---|
| Hedge only when no byte moves | Not built. A peer with a hung disk or a slow link still takes bytes, and would never be bypassed |
| Hedge when it is three times as old as the oldest copy to the next node | A penalized node gets no copies, so it seems fast, and the two would take turns. Found by reasoning |
| **That, or as long as that node's last copy took, for 10 s** | 1.00 times the required copies with 15,000 sites. The burst took 16.6 and 24.7 s in two rounds, and the second still sent about a quarter more than required |

A failed ping still hedges at once. The cost: a node that hangs is bypassed later if the others are slow too, after three times their copies' duration.

In that night, 11% of the patches had to be sent again whole. The likely cause is the penalty after a hedge, which moves a node's copies for 10 s to one without their bases, and then back. Two later changes address it, and their gains by themselves were not measured on a network:

- A hedge penalizes the node only if no later copy to it was timely. One stalled connection says nothing about the node.
- A peer takes 38 batches at once, and below 1,000 uploads a second a batch had one upload. So slow replies limited the throughput, and the queue made copies late. The batcher now pauses 2 ms for each unanswered batch.
  In a test with replies after 1 s, 250 uploads a second for 4 s are copied within 7 s instead of at least 27.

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

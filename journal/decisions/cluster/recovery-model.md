# Model-checking restart recovery

## Problem

The rules for a replica that restarts with an old disk had only been checked on paper, and the losing interleavings take 10
or more steps, which random fault tests rarely hit.

## What the model found

| Rule | Smallest failing size tried (replicas, candidacies, entries) | Result |
|---|---|---|
| Poll a majority of recovered peers, as first designed | 5, 2, 1 | Unsafe. The silent leader still counts the forgotten acknowledgement and commits later. |
| Poll all voters once | 5, 1, 1 | Unsafe. Each holder can be read during a different rollback. |
| End the fence after applying a leader's read index | 5, 1, 1 | Unsafe. The read index can be below the fence. The replicas had this rule, and now also require their log to reach the fence. |

The other five flaws in `Flaw` are negative controls, and each fails with 3 replicas. Reasoning about the model also showed a
hang: a fence can name an uncommitted entry whose only holder is wiped afterwards. A fenced replica now keeps polling and
lowers its fence, and the model checks that this is safe.

Wrong guess: I expected openraft to resume a restarted leader under its old term, which the model shows to be unsafe. Its
source shows that 0.10 campaigns for a new term. The flaw stays as a warning for upgrades.

## Making it finish

The model has no message queue. A campaign's messages stay deliverable forever and a reply is counted when it is sent, which
covers loss, delay, duplication and reordering. Sorting the nodes removes symmetry. Rollbacks have no counter, so their number
is unbounded.

| Change | States at 3, 2, 2 | 5, 2, 1 |
|---|---|---|
| first version | 265,046 | not finished in 30 s |
| answer polls early when that cannot raise the fence, drop losers' logs, merge votes 0 and 1 (measured together) | 142,601 | 11.7 million |
| add the lowering of fences | 192,178 | 24.4 million |

Size 5, 2, 2 exceeded 29 GB in breadth-first search and is unchecked. With one entry, the five-replica check does not cover a
barrier that follows an earlier entry across a change of leader. The three-replica checks do.

## Liveness, memberships and one excluded replica of five

`--liveness` searches from every reachable state for fault-free steps to an election: among all nodes, among each majority
of ready nodes, and among those that stored an exclusion. Its first counterexample was the model's own: a poll had no timeout.

The model of membership changes found two faults in the released rule, which polled only the voters of the most recent log:

| Forgotten by the old disk | Steps | The poll now also needs |
|---|---|---|
| It promoted a learner and voted for it | 14 | learners that have joined |
| It voted for a node whose removal is uncommitted | 14 | the previous voters, until a disk shows the commit |

| Arguments of `pessimist-cluster-sim` | States, without a violation |
|---|---|
| `membership a ab abc --elections 2` | 175,449 |
| `membership a ab abc acd --elections 1` | 781,754 |
| `membership abc abcd abd --elections 1` | 1,332,106 |
| `membership abc abd --elections 2`, where `--flaw no-learners` fails | 4,685,333 |
| `recovery --replicas 3 --campaigns 1 --entries 2 --excluded 1 --crashes --liveness` | 1,800,387 |
| `recovery --replicas 5 --campaigns 1 --entries 1 --excluded 2 --recoveries 2` | 6,668,869 |
| `recovery --replicas 5 --campaigns 1 --entries 1 --excluded 1 --recoveries 1` | 1,174,374 |
| The same with `--recoveries 2` | not finished in 25 minutes |

Numbering the partners by their states halved the first five-replica row. For the last row, `stages.rs` replaces each log
with one bit. It had 137,696 states (4,781 since it numbers the partners too), and fails with one release fewer in either rule.

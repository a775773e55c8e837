# Publishing whenever a majority runs

## Problem

Every start counted as a possible rollback ([restart-recovery.md](restart-recovery.md)), and a minority was excluded after
20 s of silence ([silent-replica.md](silent-replica.md)). On separate machines, random crashes stalled a running majority
for 14% (three replicas) and 20% (five) of the time, and two successive partitions stopped it. The directory of a cluster's
only replica, restored with its configuration after the cluster had grown, published a second version 4.

## The limit

Replica c has long been silent, and b leads.

1. a loses power and boots.
2. The partition moves from c to b. a and c commit. It moves back, and a boots from a disk copied as it first moved.

a and b see the same in both. So one of three things must go: a and b continue in 1, a and c continue in 2, or nothing is
lost. My wrong guess, also in silent-replica.md, was that b can vouch for a from memory. The model refutes it in 6 steps.

## Designs

| Design | Outcome |
|---|---|
| A: release 0.2.0 | 4,125 lines in `crates/consensus/src` without tests. |
| B: a record in `/dev/shm` names the last transaction; exclusion after 20 s | Ends the stalls of crashes, but not of partitions. `exclusion_delay_seconds = 20`. |
| **C: the record; exclusion after 300 s** | Chosen. 4,628 lines, with the fixes below. A partition must outlast five minutes to stall a majority. |
| D: the record, no exclusion | `exclusion_delay_seconds = 0`. Model-checked, but not timed: C excludes nobody in these schedules. Every reboot beside a dead replica needs the operator. The code would have to stay for upgrades during an exclusion. |
| E: D, and a running leader vouches | Unsafe: `--flaw leader-vouching`. |
| Sites or workers as witnesses | Not built. Only this passes the limit, but each election would need a quorum of them. |

C's price: between 20 s and 300 s of another replica's silence, a reboot now waits where A continued.

## Measurements

    python -m tools.fault_test.availability --binary BINARY --fault crash --replicas 3 --seed 2

Each run lasts 900 s, with four real agents. The figure is the share of the time with an available majority that lies in
gaps above 5 s between versions, in percent, for three / five replicas. The machine had 32 cores and a load average of 7 to
127. A is a release build, and the others are development builds. Seed 1 was used for tuning.

| Fault | Seed | A | B | C | C's longest gap, s |
|---|---|---|---|---|---|
| crash | 1 | 9.2 / 18.0 | 0 / 0 | 0 / 0.6 | 3.4 / 5.1 |
| | 2 | 7.6 / 23.1 | | 0 / 0 | 3.0 / 3.9 |
| | 3 | 18.3 / 25.4 | | 0 / 0 | 3.1 / 3.2 |
| partition | 1 | 45.5 / 58.8 | 39.1 / 41.3 | 0 / 0 | 3.5 / 4.6 |
| | 2 | 32.3 / 31.0 | | 0 / 0 | 3.6 / 4.3 |
| | 3 | 42.6 / 62.2 | | 0 / 0 | 3.8 / 4.2 |
| pause | 1 | no result / 63.4 | | 0 / 0.9 | 3.4 / 8.5 |
| | 2 | 34.1 / 57.3 | | 0 / 0 | 3.0 / 4.4 |
| power loss | 1 | 9.3 / 18.1 | | 9.4 / 18.0 | 27 / 42 |
| | 2 | as for a crash | | 6.5 / 23.5 | 15 / 53 |

Under power losses five replicas stall more than three, because they must allow for two old disks.

With C alone, the partitions of seed 1 still stalled 0.7% / 15.4%, for up to 19 s, although reads worked. A cut-off leader
kept sending heartbeats to one follower, which held its sites' requests until their timeout. The leader now answers such
calls with a final error, after 3 s of isolation instead of 4. Copies between replicas also end when the quorum is lost.

From a process restart to the next version took 0.3 to 0.4 s beside a killed minority (8 trials). Beside a paused one, five
trials took 1.4 to 2.3 s, and three took 5.3, 8.2 and 9.3 s. [client-failover.md](client-failover.md) has the cause
and its repair.

A commit through the test's relays took 14.1, 10.7 and 8.8 ms with A, and 18.3, 11.2 and 10.7 ms with C, in alternating
development builds at a load of 30. C's build also has unrelated changes to the ledger. B, C and D share one commit path,
which adds one row and one write to a tmpfs, and no fsync.

## Details that mattered

- Transaction IDs are random. With a counter, two histories from one copy reach the same number.
- The record holds the fence and the stage of an exclusion. The model loses an entry without either.
- A record knows only its machine. After the directory has run elsewhere, the first machine's old disk still matches.
  So each recovery has a generation, which the peers keep in their records, and a restarted process asks a majority.
- Restarted processes could continue an old epoch beside a restored replica. That replica now waits until half have left it.
- A disk with one voter never recovers by itself. The confirmation is a flag, since a setting is rolled back with the disk.
  There are two exceptions, which the model lacks: the first start of an earlier release's directory, and a restore whose
  replicas all answer.
- One silent replica of five is now excluded too, and a majority of releases readmits it. Before, a power loss beside it
  stopped five replicas where three continued.
- The 500 ms before a readmission are gone. A voter keeps each release that it has read, and starts no exclusion of a
  node that has called it. A node is ready only after a recent poll in which no voter blocked it.

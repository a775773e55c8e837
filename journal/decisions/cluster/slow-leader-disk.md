# A replica with a slow disk

## Problem

A leader passed the leadership on only when its disk probe failed or took over 8 s. The target is a cost of at most 15 s for any slow disk.

The first design stepped down after two probes of over a second. Measuring first refuted it twice. With three replicas, six agents and a delay in each fsync of one
replica, the median round took 0.30 s without a delay, 1.65 s with 300 ms on the leader, and 1.07 s with 300 ms on a *follower*.

- A moderate delay is the expensive one. A round waits for about five writes of its leader, whereas at 3 s the hedged copies already bypass the disk.
- A step-down alone only makes a slow follower. That node still receives a third of the uploads and half of the other copies.

## Design

Each node probes its disk every second, and its health carries the slowest probe of the last 3 s. A node is `disk_slow` if its *fastest* probe
of that time took over 50 ms, and five times as long as the slowest on each voter of a majority without it. Then:

- As the leader, it steps down after the usual 3 s, and it is no successor.
- Every node tries it last for copies and scores.
- Its replies carry `Pessimist-Avoid`, so a client prefers other nodes for a minute. A 503 would have needed no change in clients, but would starve a site that reaches only this node.
- A [standby](standbys-and-zones.md) replaces it.

A fixed limit is wrong: when all disks are slow, an election only adds to the delay (see the failed attempt in [the black hole's entry](../../bugs/fixed/cluster/bug-leader-loses-large-packets.md)).
Comparing the fastest with the slowest keeps a burst of uploads from moving the leadership. The price is that a disk with some fast writes in every 3 s is not found.

**Test.** `test_leader_with_a_slow_disk_gives_up_the_leadership_and_its_sites`.

## Results

A night of 50 rounds with three replicas and six agents, on a loaded machine, in seconds. The delay began after round 2, and each night followed one without a delay.

| Delay of each fsync on the leader | Before: without, with | Now: without, with |
|---|---|---|
| 60 and 100 ms | | 12.8, 9.8; 7.9, 10.4 |
| 300 ms | 12.7, 78.7 | 13.0, 20.3; 8.3, 11.2 |
| 1 s | | 12.6, 21.5; 12.1, 12.5 |
| 3 s | | 8.0, 10.6 |
| 7 s | 6.0, 15.3 | 12.6, 20.9; 13.1, 9.9 |

The highest cost was 8.9 s, and the changing load alone moved a night by about 5 s. With 300 ms on all three replicas the leader stayed (one run).

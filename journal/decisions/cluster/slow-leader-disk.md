# A leader with a slow disk (designed, not built)

## Problem

A leader passes the leadership on only when its disk probe fails or takes over 8 s (`blob/disk.rs`, `maintenance/leadership.rs`). With an fsync just below that, it stays and
delays every round, although the other replicas are fast. The target is a cost of at most 15 s.

## Design

The ping's reply carries the duration of the replica's last probes, counting one that is still running. A leader is impaired if two successive probes take over a second, and several
times as long as those of each voter in a majority without it. The existing step-down then acts, and prefers the fastest voter.

A fixed lower limit is wrong: when all disks are slow, an election only adds to the delay (see the failed attempt in [the black hole's entry](../../bugs/fixed/cluster/bug-leader-loses-large-packets.md)).

## To measure first

A leader's disk is the busiest during a burst of uploads, so the ratio must not be reached by load alone, or the leadership would change in every round. `failing_fsync.c` needs a delay for the test.

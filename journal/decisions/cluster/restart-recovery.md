# Restart recovery

## Problem

Raft assumes that a node keeps its promises. With an old or empty disk it does not: in an experiment with openraft
0.10.2, a node that rejoined under its old ID lost an acknowledged write in 10 of 10 runs. An empty disk is easy to
recognise and gets a new ID. An old disk looks like any other, so every start has to be treated as one.

## Options

**Poll a majority of the peers** for their vote and last log ID, and vote only for a candidate that reaches the highest.
This was the first design, and it is right for 3 replicas, where it asks everyone. I rejected it on paper for 5:

1. Leader L sends entry e to A, and A acknowledges it.
2. A restarts with an old disk, and polls B, C and D. None has e.
3. B receives e. L counts {L, A, B} and acknowledges e to a site.
4. A, C and D elect a leader without e.

The poll overlaps every quorum that is complete, but not one that is still forming. The model checker then found the same
trace (`recovery-model.md`).

**Incarnation numbers on every reply**, so that a leader drops A's old acknowledgement as soon as B mentions A's restart.
This is the known general solution, but openraft owns the leader's progress table, and offers no way to retract one entry
in step with a reply. Not built.

**Wait out all messages in flight** before polling. This makes safety depend on clocks, and a paused leader breaks it.
Not built.

**A new ID at every start.** Safe, but each restart would be a membership change and a copy of all blobs, and a restart
of all replicas would never end. Not built.

**Chosen: a barrier, or else all voters.** If a majority of the others is up, they can elect a leader without A, so A
asks that leader to commit a blank entry. That entry is on a majority that excludes A, and it postdates everything that A
forgot, so no forming quorum can use A's old replies against it. If there is no such majority, the first design would
also have needed all members. The choice therefore costs no availability, and one commit: a restart takes 50 ms.
It also works when A's old disk has an outdated membership, which counting peers does not.

## Details that mattered

- The fence also applies to the vote requests that a node sends, because a candidate counts its own vote. That was
  not enough: openraft's source shows that a disk from the time when the node was the only voter, as just after a restore,
  elects itself with no request at all. Neither the model, whose membership is fixed, nor the random faults could reach this. The
  election timer now stays off until the log reaches the fence. Such a disk also satisfies "all voters" by itself, so it must
  hear from half of the replicas that the restore admitted.
- The first version ended the fence after a read index. The model showed that the log must also reach the fence.
- A rolled-back node discards its log only after a barrier has proved that a majority has everything. Without a barrier it
  keeps its ID, and `allow_log_reversion` lets it catch up. Otherwise two rolled-back replicas of three would both
  discard their IDs and block the cluster for good, although the leader still had all data.
- Only a failed checksum discards state. A command that cannot be decoded stops the node instead, because every replica
  would hit it, and all would discard their disks at once.
- A new node ID exists only in memory until the node has a cluster. A stored one could return with an old disk and be
  taken for unused.
  [An ID that a first membership can name](../../bugs/fixed/cluster/bug-kill-during-first-start.md) is now stored, and recovers as an old disk.
- After a full disk, the node resumes without a new fence: a failed write was never acknowledged. A fence would make it
  wait for any replica that is down.
- An epoch is the Unix time, not a counter, because two restores of one backup would get the same count.
- A node without state first polled only its configured peers. The black-box fault test replaced both of them and then wiped
  the node, which waited for good. Every request now carries its sender's address, and a node that is not ready polls its callers.

# An archive decides what the history is

## Problem

Three replicas cannot tolerate both a silent replica and an old disk. A rebooted replica cannot know that its disk is current, so it waited for all others.
Exclusions and waivers ended that wait by guessing, and five open bugs lost data through the guesses. Backups were manual.

## Decision

- **The gate is at `apply`.** No node applies an entry before it is in segment n, which can be created only once. Every ledger is then a prefix of one history,
  whatever Raft forgets. The leader sends the archived position with each append, and a follower verifies it by a hash over the entries: a leader that
  resumes from a memory snapshot can give two entries one log ID.
- **A blocked majority rebuilds.** Each node brings its ledger to the archive's head, and joins a Raft cluster whose ID is a hash of that head. The first cluster to
  create the next segment wins. Members of any other join it as after a disk loss. A log that continues the head stays, since the archive may be an earlier copy. Node IDs stay, so the holders of pending uploads do too.
- **Suspension has two entries.** `Suspending` forbids rebuilds at each node that stores it. `Suspended` is proposed when every voter has the first, so each
  majority with at most f bad disks has a witness. The leader then writes a new snapshot, follows the log, and proposes `Active`.
- **A read asks whether segment n+1 exists.** Otherwise a resumed leader and a lagging follower would answer from their own history.
- **Compaction needs no tombstones.** It deletes a snapshot before its segments, and each write checks that its snapshot exists.
- **The key is in the replicated state,** since replicas must read the archive. The archive has it encrypted for the root.

## Options

| Option | Verdict |
|---|---|
| Gate the acknowledgement, not `apply` | Long polls read the ledger without a barrier, and a forked ledger could not be repaired from segments. |
| Gate the leader's log write, in parallel with replication | Two followers commit without it, and the archive would hold uncommitted entries. |
| A seal as the first step of a rebuild, as in the first design | A seal and a suspension that begin together deadlock a connected cluster. Without it, the new cluster's first segment is the seal. |
| Use the archive as a fence in the same Raft cluster | An old disk without the suspension would vote in a cluster that Raft alone protects. |
| One entry for a suspension | A late segment can archive it before all voters have it, and a new leader cannot tell whether they had. |
| Suspend with a majority | That majority and one that rebuilds can share only an old disk. |
| One `head` object with `If-Match` | `object_store` does not implement it for directories. |
| Resume from the log after a short outage | A second path beside the snapshot, which also repairs an emptied or outdated archive. |

## What went wrong

- The first run with real agents stalled after a rebuild: an upload was only on the old disk and on the dead replica, and the round waited for it. With an archive,
  such an upload was then rejected as `bytes_lost`, and is now [deferred](../../bugs/fixed/cluster/bug-upload-on-unreachable-replica-is-lost.md).
- A write to a directory archive would have created its missing root, and so filled the disk below a missing mount.
- A rebuilt sole replica still waited for the removed replicas in its configuration.
- A tester found four stalls and one loss in the first version:
  - An archive that could be read but not written reset the failure timer at each retry. A slow one never counted as failing.
  - An earlier copy of the archive, after a power loss, erased confirmed entries from three intact disks: applying is not durable, and the rebuild dropped the log.
  - A replica that returned empty, or from before a rebuild, needed an applied entry to rejoin, while the suspension needed that replica. It now counts as a bad disk.
  - A removed replica that led a stale quorum could not rebuild, and kept the others from it.
- Dropping the first entry of a rebuilt cluster, which ends a joint configuration, looked safe since that lasts milliseconds. But each rebuild makes the late replicas
  rejoin, and a test hit the window at once.
- The model showed that a segment can arrive after all nodes of its cluster have left. It must not void another cluster's suspension.
- Rejecting the lost uploads left an open round without a quorum for 15 minutes, since a site uploads once in a round. Such a round now ends at once.
- Objects that an administrator put back into a refilled archive had higher numbers than the leader's, and hid its segments. The leader now lists the end every 5 s.

## Evidence

`pessimist-cluster-sim archive` explores three replicas with one rollback. It drops the log after the head at a rebuild, and never loses the archive's objects.

| Entries / branches | States without a violation |
|---|---:|
| 2 / 3 | 1,136,615 |
| 3 / 2 | 5,284,941 |
| 2 / 3 with `--snapshots` | 10,119,969 |

Each of the six `--flaw` values fails; `late-segment` needs 2 / 3, and `early-suspension` 3 / 3. Without a flaw, 3 / 3 was not finished. With `--snapshots`, a stale
leader that cannot reach the archive can suspend it, so the model and the guarantees exclude that combination.

A round of 12 sites takes about 0.1 s longer with SeaweedFS on loopback, and 0.7 s longer at 50 ms: about 14 round trips in a row, of commits and of read
barriers. I had estimated 0.4 s by counting only the commits. Running the read checks beside the writes was not tried.

## Limits

- With the archive and one replica both silent, the others wait. In one history both are dead. In the other, they have continued with an old disk of a running
  replica, from a memory snapshot or a second copy.
- While suspended, the cluster has the guarantees of one without an archive, for the smallest membership since the archive was last written.
- An archive that failed cannot know it, so [the sites witness its outage](archive-outage-witnesses.md).

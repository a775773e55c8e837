# A full copy-on-write disk stops commits (a limit after a snapshot)

J36, found by a reviewer of release 0.2.0 in docs/recovery.md.

**Symptom.** With three replicas on btrfs images that another program had filled, the first `releases hold` failed with "the replica's
disk is full". On ext4, 1,000 such commands succeeded.

**Cause.** Raft's reserve is allocated inside its files, but a copy-on-write file system needs free blocks for every overwrite.

**Fix.** On btrfs, ZFS and bcachefs a node keeps 32 MiB of random bytes in `consensus.reserve`, and deletes the file when a write fails.
It writes the file again once 128 MiB are free. Only btrfs was tested: 40 commands succeed if the other program has stopped.

**Second fix.** On btrfs the Raft files have the `NOCOW` attribute, and a node rewrites older or copied ones at its start. An earlier attempt with it failed after 315 commands, because redb shrank
the files and so freed their allocation. They [no longer shrink](../../../decisions/cluster/failed-fsync.md). The attribute turns off the file system's checksums for these two files, which have their own.

**The limit.** ZFS has no such attribute, and a btrfs snapshot shares every block, so each write needs a free one again. This history leaves a node nothing to do:

1. The node is idle or paused, with any files that it likes.
2. An administrator takes a snapshot. Overwriting now needs a new block, and deleting a file frees none, not even `consensus.reserve`.
3. Another program takes every free block.
4. A command arrives. No byte can be made durable, so an acknowledgement would be a lie.

On a majority of the replicas, commits therefore wait for space. A volume of its own or a ZFS reservation prevents step 3.

**Rejected.** A nested subvolume for the Raft files, which a snapshot of its parent omits. It would pass the test, but leave the ledger out of every snapshot that an operator relies on.

**Tests.** `full_disk_frees_the_reserve_file` and `test_commits_continue_on_full_volumes`. Its case `snapshot` was an expected failure, and now checks that the cause is named,
that no acknowledged change is lost, and that commits resume once there is space.

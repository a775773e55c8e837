# A full copy-on-write disk stops commits (partly open)

**Known issue (stalls and crashes).** On ZFS, or on btrfs after a snapshot, a program that keeps filling the disk can stop commits.

J36, found by a reviewer of release 0.2.0 in docs/recovery.md.

**Symptom.** With three replicas on btrfs images that another program had filled, the first `releases hold` failed with "the replica's
disk is full". On ext4, 1,000 such commands succeeded.

**Cause.** Raft's reserve is allocated inside its files, but a copy-on-write file system needs free blocks for every overwrite.

**Fix.** On btrfs, ZFS and bcachefs a node keeps 32 MiB of random bytes in `consensus.reserve`, and deletes the file when a write fails.
It writes the file again once 128 MiB are free. Only btrfs was tested: 40 commands succeed if the other program has stopped.

**Second fix.** On btrfs the Raft files have the `NOCOW` attribute, and a node rewrites older or copied ones at its start. An earlier attempt with it failed after 315 commands, because redb shrank
the files and so freed their allocation. They [no longer shrink](../../decisions/cluster/failed-fsync.md). The attribute turns off the file system's checksums for these two files, which have their own.

**Still open.** ZFS has no such attribute, and a btrfs snapshot shares the blocks, so that each needs a copy again. There only `consensus.reserve` helps, whose space a program that keeps writing takes.
A dedicated volume or a ZFS reservation prevents it.

**Tests.** `full_disk_frees_the_reserve_file` and `test_commits_continue_on_full_volumes`, whose case `snapshot` is the expected failure.

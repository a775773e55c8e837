# A full copy-on-write disk stops commits (partly open)

**Known issue (stalls and crashes).** On copy-on-write file systems, a program that keeps filling the disk can stop commits.

J36, found by a reviewer of release 0.2.0 in docs/recovery.md.

**Symptom.** With three replicas on btrfs images that another program had filled, the first `releases hold` failed with "the replica's
disk is full". On ext4, 1,000 such commands succeeded.

**Cause.** Raft's reserve is allocated inside its files, but a copy-on-write file system needs free blocks for every overwrite.

**Fix.** On btrfs, ZFS and bcachefs a node keeps 32 MiB of random bytes in `consensus.reserve`, and deletes the file when a write fails.
It writes the file again once 128 MiB are free. Only btrfs was tested: all 40 commands of the script below succeed if the other program has stopped.

**Still open.** A program that keeps writing takes the freed space, and a snapshot keeps the file's blocks.

**Failed attempt.** With btrfs's `NOCOW` attribute on the data directory, and a program that kept writing, 315 commands succeeded in
each of two runs. By then the files had lost their allocation past the end, probably when redb shrank them, which it has no setting to
prevent. The attribute also turns off the file system's checksums, and applies only to new files.

**Tests.** `full_disk_frees_the_reserve_file`. `tests/known_issues/operations/full_btrfs_disk_stops_commits.py` is the expected failure,
and with `--control` shows the fix.

# A kill during the first start leaves a cluster that never starts

Case: `kill-during-first-start-hangs`. **Found by** a tester of release 0.2.0.

**Symptom.** After SIGKILL of `local` just after `creating a cluster`, later nights in that output directory print "Starting 3
replicas" and wait. A first `--bootstrap` runs the same code.

**Cause.** A new replica keeps its ID only in memory until it has seen the cluster, but that ID is already in
the first membership. After the restart, two of three voters have other IDs.

**Fix.** A replica that has never been in a cluster writes its ID to `reserved-node-id` before it reports it, and deletes the file
once it has a Raft state. A later process takes that ID, unless it sees a membership without it.

The ID was kept in memory because a stored one can return with an old disk, after it has voted. So a Raft state under an ID from that
file counts as an old disk with an empty log: it needs a fence before it takes part.

**Rejected.** Letting the creator bootstrap again while it has never seen a leader. It cannot tell this case from one in which the
other two worked without it and then lost their disks, which must not become an empty cluster.

**Cost.** One more durable write at the first start. A directory that 0.2.0 left in this state is not repaired. It holds nothing, so
delete the replicas' data directories.

**Tests.** `cluster_forms_after_a_power_loss_at_which_only_its_creator_had_stored_it`, and
`entry_survives_a_disk_from_before_the_creation_while_its_other_holder_is_down`, which fails without the fence.

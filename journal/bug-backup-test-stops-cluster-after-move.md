# A backup test on a moved replica's former machine stopped the cluster (backup-test-stops-cluster-after-move, partly open)

Found by a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** Replica c moved under its name. While a backup was tested on its former machine, a and b reported that they were removed.

**Cause.** `has_replica_in` matched by name, and so concluded that c had left for the new epoch.

**Fix.** The name does not count if the replica itself answers from the cluster, and the other epoch lists none of its replicas' addresses.

**Rejected.** Matching by address alone. Old disks would then ignore a real restore on a new machine. For the same reason, the name still
counts while the moved replica is silent. docs/recovery.md therefore tests backups at an address that was never used.

**Test.** `backup_test_on_the_former_machine_of_a_moved_replica_leaves_the_cluster_alone`.

**Cost.** None.

**Still open.** While the moved replica is silent, a replica that restarts reports that it was removed. The expected failure is
`backup_test_on_the_former_machine_of_a_silent_replica_leaves_the_cluster_alone`.

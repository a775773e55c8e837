# A backup test on a moved replica's former machine stopped the cluster (backup-test-stops-cluster-after-move)

Found by a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** Replica c moved under its name. While a backup was tested on its former machine, a and b reported that they were removed.

**Cause.** `has_replica_in` matched by name, and so concluded that c had left for the new epoch.

**Fix.** The name does not count if the replica itself answers from the cluster, and the other epoch lists none of its replicas' addresses.

**Rejected.** Matching by address alone. Old disks would then ignore a real restore on a new machine. For the same reason, the name still
counts while the moved replica is silent. docs/recovery.md therefore tests backups at an address that was never used.

**Test.** `backup_test_on_the_former_machine_of_a_moved_replica_leaves_the_cluster_alone`.

**Cost.** None.

**A slow replica counted as silent.** A developer saw that test fail at a load average of 270, and pauses of its process repeat it. A poll with a leader's report waited only 250 ms for
the moved replica's. It now waits for every report, up to 2 s, if a replica seems to have left for another epoch:
`sufficient_poll_waits_for_a_moved_replica_whose_former_machine_tests_a_backup`. A report that misses the 2 s is the open case, for one poll. So if the restart
took that long, the first test now requires that the replica becomes ready afterwards.

**Left open in 0.3.0.** While the moved replica is silent, a replica that restarts reports that it was removed. The expected failure is
`backup_test_on_the_former_machine_of_a_silent_replica_leaves_the_cluster_alone`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. `recover --verify` opens no socket, and replicas no longer follow another epoch that they meet. Test: `test_backup_holds_no_plaintext_and_its_verification_needs_only_the_backup_key`.

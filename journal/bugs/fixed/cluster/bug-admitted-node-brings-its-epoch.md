# Adding the machine of a backup test stopped or reverted the cluster

Cases `drill-machine-stops-cluster` and `drill-machine-reverts-cluster`, from a tester of the unreleased 0.3.0.

**Symptoms.** After `nodes add` of a machine on which a backup had been restored, the healthy replicas reported
`removed from the cluster`, or archived their state and joined the backup's epoch.

**Cause.** `has_replica_in` took the placeholder of the admission for a replica that had entered the other epoch.

**Fix.** In an established cluster it counts only voters. A pending epoch still counts its placeholders, since restores
on several replicas must end in one cluster.

**Test.** `admission_of_a_node_with_a_restored_backup_leaves_the_cluster_alone`.

**Cost.** None. A machine whose own epoch has begun its work keeps that state, and joins only with an empty data directory.

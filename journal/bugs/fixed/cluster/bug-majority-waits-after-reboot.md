# A running majority waited after a reboot beside a silent replica

**Symptom.** A majority with intact disks published nothing after a reboot beside a silent replica, or when an excluded replica returned after another had fallen silent.

**Fix.** Exclusions are deleted, so a returning replica counts at once. With an [archive](../../../decisions/cluster/archive.md), a blocked majority continues from it.

**Limit without one.** a and b have the same disks and messages in these histories, and continuing loses data in the second:

1. b stops. c falls silent, a reboots, and b starts.
2. b stops, and a's disk is copied. a and c commit. c falls silent, a boots from the copy, and b starts.

**Tests.** `every_majority_commits_after_reboots_beside_silent_replicas`, `replica_that_returns_from_a_partition_counts_at_once`, and the fault `restart_beside_silent_replica`.

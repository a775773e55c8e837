# `recover` accepted a working cluster with a hung minority

Case: `recover-accepts-cluster-with-hung-minority`. **Found by** a tester of the operator's tools.

**Symptom.** With two of five replicas paused, it sealed the archive of the other three.

**Cause.** The failover spent the timeout on the hung replicas, which were listed twice, and a timeout counted as "not working".

**Fix.** It asks every running node at once. A ready node without an answer is an error. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_recovery_refuses_a_working_cluster_whose_preferred_replicas_hang`.

# `recover` to new addresses stopped a working cluster

Case: `recover-to-new-addresses-seals-working-archive`. **Found by** a second tester of the operator's tools.

**Symptom.** With only a copy of `root` and new replicas, the command sealed the archive of healthy ones.

**Cause.** The guard asked only the new replicas, and those in the cluster directory.

**Fix.** It also asks those that the source names. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_recovery_to_new_addresses_refuses_the_working_replicas_of_its_source`.

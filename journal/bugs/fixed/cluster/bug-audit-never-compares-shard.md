# `audit` warned of each shard, and compared none

Case: `audit-never-compares-shard`. **Found by** a tester of the fixes to the recovery.

**Symptom.** A healthy cluster with a shard had the warning that it was not audited.

**Cause.** A shard refuses every request of an administrator, and [the comparison](bug-audit-omits-other-nodes.md) was tested only with a worker.

**Fix.** A shard returns its ledger's digest.

**Test.** `test_audit_of_a_healthy_cluster_with_a_shard_has_no_warning`.

# A repeated removal deleted the task that was created since

Case: `repeated-task-removal`. Case: `retried-task-removal-deletes-new-task`. **Found by** a tester of the cluster's core, and by one of the clients' histories.

**Symptom.** A duplicate of `tasks remove` deleted the new task of that name, with its schedule and invitations.

**Cause.** A removal and a creation had no subject, so the ledger neither compared their revision nor stored their answer.

**Fix.** A removal reads all [subjects](../../../decisions/cluster/request-subjects.md) of its task, and writes one that a creation and every request to that task read.

**Test.** `crates/ledger/tests/ledger/request_pairs.rs`.

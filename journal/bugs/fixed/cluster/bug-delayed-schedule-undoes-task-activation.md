# A delayed schedule undid a later activation

Case: `delayed-schedule-undoes-task-activation`. **Found by** a tester of the clients' histories.

**Symptom.** A delayed `schedule set --task FILE` made its text active again, in place of a revision with a narrower range.

**Cause.** A command had one subject, although this one also activates a task.

**Fix.** A command declares all its [subjects](../../../decisions/cluster/request-subjects.md). A run with a chosen task reads the task too.

**Test.** `crates/ledger/tests/ledger/request_pairs.rs`.

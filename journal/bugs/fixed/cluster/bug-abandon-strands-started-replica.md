# A replica that had begun an abandoned recovery never rejoined

Case: `abandon-strands-started-replica`. **Found by** a tester of the operator's tools.

**Symptom.** It kept its state of epoch 1, and captured the next replica that lost its disk.

**Cause.** A node left only an epoch before that of its authority.

**Fix.** It also leaves a later one: at once if that recovery is unfinished, and otherwise for a working cluster that admits it. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_replica_that_began_an_abandoned_recovery_rejoins`.

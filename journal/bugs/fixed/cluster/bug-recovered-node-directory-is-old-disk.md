# A node directory that `recover` wrote was later an old disk

**Symptom.** After a recovery, a and c committed a withdrawal without b. a's machine was replaced from `cluster/nodes/a`, and the advised `nodes resume-without c` undid the withdrawal.

**Fix.** [Waivers are deleted](bug-waiver-with-old-disk.md). Such a directory is an old disk like any other.

**Test.** `test_node_directory_that_a_recovery_wrote_loses_no_withdrawal_on_a_new_machine`.

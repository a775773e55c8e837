# A backup on a rebuilt replica replaced the saved task with an outdated one (partly open)

**Found by** a tester of the operator's tools. The backups of 0.2.0 have no task.

**Symptom.** After a change of the task, one replica lost its disk and got its first directory again. The next backup there deleted the current task's files.
A cluster that was recreated from it trained and released a policy for the old action range.

**Cause.** `backup` checked only that the node's task was complete.

**Fix.** If both tasks have run and the saved one more recently, the backup keeps it, warns, and still saves the ledger. The cluster chooses between its nodes' tasks
in the same way. Failing instead would leave the night's versions unsaved. Asking whether another replica still has the saved task was rejected, since one replica that
missed a change would then keep the old task in the backup for good.

**Test.** `test_backup_keeps_a_task_that_has_run_after_the_nodes_own`.

**Cost.** A deliberate return to an earlier task is saved only after its next run or `schedule set`. The first version of the fix ignored the schedule
(backup-keeps-abandoned-task, found by its tester).

**Still open.** The ledger cannot tell an outdated directory from an update if its task has never run, or if only the reference check's files differ. A backup into a new
directory also saves the node's own task. The expected failure is `test_backup_keeps_a_script_that_only_its_node_lacks`.

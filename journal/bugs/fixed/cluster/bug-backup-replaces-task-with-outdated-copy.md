# A backup on a rebuilt replica replaced the saved task with an outdated one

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

## What the ledger cannot tell

The ledger cannot tell an outdated directory from an update if its task has never run, or if only the reference check's files differ.

**Fix.** For each saved file that the node lacks or has with other contents, `backup` asks the other replicas for its digest. It keeps the saved file, with a warning, if one of them confirms it
and those that may have it, silent ones included, are a majority. One replica that missed a change is no majority, and neither is a scratch file's content. If both tasks have run, the ledger decides as before.

**Tests.** `test_backup_keeps_a_script_that_only_its_node_lacks` and `test_backup_replaces_a_task_file_unless_a_majority_may_have_the_saved_one`.

**Cost.** A new internal route, on which an earlier build counts as silent. An edit is saved only once a majority has dropped the old contents. If a file differs, a replica that hangs delays the backup by 30 s.

**Regression (`backup-mixes-two-tasks`), found by the tester of this fix.** During a rolling edit, the backup kept the old `task.toml` and dropped the log that it names. If `task.toml` is kept, the whole
saved directory now is. The test is `test_backup_during_a_rolling_edit_keeps_the_files_of_the_saved_task`. Keeping the whole directory for any confirmed file was rejected: one file that only this node has
deleted would then freeze the saved task. The second test above now returns its node to the current `task.toml` before it edits other files.

The next tester found that a differing comment then froze the saved script (`backup-keeps-script-that-no-replica-has`). The whole directory now stays only if the tasks or their references differ.
The test is `test_backup_saves_a_new_script_although_its_nodes_task_has_another_comment`.

**Open in 0.3.0.** A backup takes files only from its own node and from the previous backup. So an outdated node's file is saved in a new backup, or if the other replicas have changed it since the
last one, or if a majority is outdated. The expected failure is `test_first_backup_saves_a_script_that_only_its_node_lacks`.

## Final fix

No node has a task directory any more. A backup copies each [task bundle](../../../decisions/cluster/task-bundle.md) that the ledger names, by its hash, and the rules and tests above are deleted.
`test_backup_of_any_node_restores_the_active_tasks_files` backs up from a node that was down during the change.

# A backup replaced its task directory with an empty one

**Found by** a tester of the unreleased 0.3.0: `backup-erases-task-directory`, a regression of fd891a9.

**Symptom.** With an empty `task_directory`, `backup` succeeded, and `cluster create --from-backup` then failed.

**Cause.** The new copy replaced the saved one without validation.

**Fix.** The backup fails if the copy lacks a valid task, its reference log or a file in its command, and the saved one has it.
Other files, including those that only the command's script opens, still follow the node's directory.

**Test:** `test_backup_is_not_replaced_from_an_incomplete_task_directory`.

**Cost.** Such a node saves no ledger in that directory until its task is repaired.

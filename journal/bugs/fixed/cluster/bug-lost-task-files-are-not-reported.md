# Nothing reported the task files that a recovery lost

**Found by** an independent tester. The active task was newer than the backup. `tasks show` called all sites ready, `recover --verify` of a new backup found no violation, and every run failed.

**Cause.** The activation returns with the chain, but its archive does not, and only a run loaded the archive.

**Fix.** One query lists the tasks without an archive. `status`, `tasks show`, `audit` and `recover --verify` name the task, and `tasks propose` repairs it.

**Test.** `test_status_names_the_lost_files_of_the_active_task`.

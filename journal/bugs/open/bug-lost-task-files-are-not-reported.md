# Nothing reports the task files that a recovery lost (open)

**Known issue (stalls and crashes).** If the active task is newer than a recovery's backup, its files are lost and every run fails. `status`, `tasks show` and
`audit` report nothing before the first failure. Repeat `pessimist tasks propose` after a recovery.

**Found by** an independent tester. `tasks show` called all sites ready, and `recover --verify` of a new backup found no violation.

**Cause.** The activation returns with the chain, but its archive does not, and only a run reports the missing archive.

**Expected failure.** `test_status_names_the_lost_files_of_the_active_task`.

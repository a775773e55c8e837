# After a restore, a policy outside the task's new limits kept the release

Cases: `narrower-limit-after-restore-keeps-release`, `task-change-after-restore-skips-gate`, `task-change-after-restore-releases-worse-policy`.
**Found by** a tester of the unreleased 0.3.0.

**How it showed.** The released version was one night newer than the restored backup. After an action's range was narrowed, every run ended as
`not_compared`, and the plants kept the wider range. Another discount restarted the learning, and the fleet check then released -0.962 over -0.884.

**Cause.** `find_version_task` read only the version's own run, which the restore had lost.

**Fix.** It also searches the other runs and the schedule for the task's hash. That also lets a changed task inherit that policy.
The release rule reads the columns from the released model itself.

If the task itself was newer than the backup, the ledger had no text of it, and the next task started untrained. Sites now return their stored tasks during
a restore, and the ledger keeps each whose hash a recovered version has. That hash covers the limits, [except `per_site`](bug-returned-task-forges-per-site.md).

**Tests.** `test_release_of_a_task_that_is_newer_than_the_backup_is_compared`, `test_narrower_limit_replaces_a_release_that_is_newer_than_the_backup`,
`test_narrower_limit_replaces_a_release_whose_task_is_newer_than_the_backup`.

**Cost.** All runs are read for such a version. A new route, command and table. An agent of 0.2.0 returns no task.

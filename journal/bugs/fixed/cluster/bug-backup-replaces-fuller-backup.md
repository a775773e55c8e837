# A backup of the cluster replaced one that held more

**Found by** a tester of release 0.2.0: `backup-overwrites-complete-history`. A tester of the unreleased 0.3.0 found
`backup-revives-deleted-task-files`.

**Symptom.** After an override, the nightly `backup` replaced the only ledger with later upload lists, models and a release.
Separately, the backup's `task/` was the union of all backups.

**Cause.** The guard compared only the latest manifest, which sites return. The task was copied over its predecessor.

**Fix.** Across epochs the guard also compares upload lists, models, releases, the last change, sites and their last
uploads. The task directory is staged and renamed.

**Tests:** `test_backup_is_not_replaced_by_a_cluster_that_has_only_its_manifests` and
`test_backup_drops_the_deleted_files_of_the_task_directory` in `tests/operations/test_lost_history.py`.

**Cost.** After an override that lost anything, the operator must name a new backup directory.

# A site's backup lost recorded rows, logs and directories

**Found by** a tester of the unreleased 0.3.0: `site-backup-replaced-after-data-loss`, `site-backup-drops-missing-logs` and
`restore-drops-empty-log-directory`.

**Symptom.** The daily backup replaced the only archive with the recorded rows or the logs, and reported success. A restore
omitted an empty `logs/`, so every import failed.

**Cause.** The guard compared only the history, missing paths were skipped, and the archive had no directories.

**Fix.** `backup` refuses if the archive has another data directory's ID, recorded rows or a trial's state that the site
lacks, or files of a named path that is now missing or empty. Single exports may still disappear, since historians rotate
them. The archive holds the directories in `logs`, and the `task.toml` beside `site.toml`.

**Tests:** `test_backup_is_not_replaced_after_part_of_the_site_is_lost` and
`test_restore_writes_an_empty_log_directory_and_the_task_of_control`.

**Cost.** After deleting recorded rows on purpose, the engineer must name a new backup directory.

# `restore` refused a site's archive that `backup` had written

**Found by** a tester of the operator's tools. Release 0.2.0 has no site backup.

**Symptom.** The restore failed for a log named `2023\11.csv` or `a:2024.csv`, and with `data_directory = "."`. A dangling link among the logs failed each backup.

**Causes.** The ZIP library reads names as Windows paths, but writes them as they are. The check for an empty data directory counted the config that `restore` had just written.

**Fix.** Names are read as Unix paths, and must still be relative without `..`. The check ignores the config, and the backup a dangling link, as the import does.

**Regression.** Its tester found that a backup then dropped the saved logs behind a link whose disk had failed (site-backup-drops-linked-logs). Such a link now fails the
backup if the earlier archive has a file at or under it.

**Tests.** `test_backup_with_unusual_paths_is_restored` and `test_backup_keeps_logs_whose_link_has_lost_its_target`.

**Names that are not UTF-8** were restored with U+FFFD, and two that differed only there failed the backup. Each such byte is now stored as a private-use character.
The test is `test_names_that_differ_only_in_a_latin_1_letter_are_restored`.

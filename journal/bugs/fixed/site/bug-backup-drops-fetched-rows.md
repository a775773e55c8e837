# `backup` replaced the last copy of fetched rows

Case: `backup-drops-fetched-rows`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** After the loss of `data/fetched`, the archive went from 17,280 rows to 864.

**Cause.** Fetched rows counted as recomputable.

**Fix.** A backup is refused if the earlier one has a row of the current source, or of one in `logs`, that the site has neither corrected nor in any file.

**Test.** `test_backup_keeps_the_last_copy_of_fetched_rows_and_the_modes_of_directories` and `copy_has_lost_rows_unless_each_is_corrected_or_in_another_file`.

**Cost.** After deleting fetched rows that no warning has named, the engineer must back up to another directory.

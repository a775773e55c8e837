# `backup` omitted a log without naming it

Case: `backup-omits-parent-path`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** With `data_directory = "."`, the log `../exports` was neither saved nor named.

**Cause.** A path with `..` counted as inside the directory that it starts with.

**Fix.** One function decides whether a path is inside another.

**Test.** `test_backup_keeps_the_last_copy_of_fetched_rows_and_the_modes_of_directories`.

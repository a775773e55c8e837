# `restore` made a private log directory readable

Case: `restore-opens-private-logs`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** A directory with mode 0700 returned with 0755.

**Cause.** The archive had no directory's mode.

**Fix.** It stores the mode of each directory among the logs, and `restore` creates it with that mode.

**Test.** `test_backup_keeps_the_last_copy_of_fetched_rows_and_the_modes_of_directories`.

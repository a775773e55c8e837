# `check-log` accepted a log that the agent refused

Case: `check-log-accepts-emptied-directory`. **Found by** a tester of the [fix for unmounted shares](bug-unmounted-log-share-replaces-policy.md), which caused it. No release had it.

**Symptom.** An inbox's file was moved to another directory in `logs`. The site stopped training and referred to `check-log`, which exited with 0.

**Cause.** Only the agent checked for an emptied directory, and it ignored whether the log had lost anything.

**Fix.** Both call `check_log_paths`, which accepts an emptied directory if the log's size has not fallen.

**Test.** `moved_files_and_an_expired_month_are_accepted` and `test_log_directory_that_has_lost_its_files_keeps_the_policy`.

# An unmounted share gave a policy from the recorded rows alone

Case: `unmounted-log-share-replaces-policy`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** A policy from 300 rows replaced one from 20 days, and no problem was reported.

**Cause.** An empty directory in `logs` was an error only without any other file.

**Fix.** The agent records which paths have had a file. If one has none, the import fails, so the installed policy stays.

**Test.** `test_log_directory_that_has_lost_its_files_keeps_the_policy`.

**Cost.** A directory that is emptied on purpose, and not into the rest of the log, must be removed from `logs`.

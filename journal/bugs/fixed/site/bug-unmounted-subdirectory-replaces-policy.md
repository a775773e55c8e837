# An unmounted share below a directory in `logs` replaced the policy

Case: `unmounted-share-still-replaces-policy`. **Found by** a tester of the [first fix](bug-unmounted-log-share-replaces-policy.md). 0.4.0 has it too.

**Symptom.** A policy from 600 rows replaced one from 3,600, without a problem. Another spelling of the config's path had the same effect on an entry of `logs`.

**Cause.** The agent recorded only the entries of `logs`, and kept `..` and links in their paths.

**Fix.** It records the log's row count, and each directory with a log file under its entry's canonical path. An emptied subdirectory is an error if the log has lost over a quarter of its rows.
Without that threshold, a retention job that leaves an empty directory for each month would stop the site.

**Test.** `emptied_subdirectory_is_refused_until_it_is_deleted` and `emptied_entry_is_refused_under_any_spelling_until_it_is_removed`.

**Cost and limit.** After a larger deliberate deletion, the empty directory must be deleted too. An unmounted subdirectory with at most a quarter of the log's rows goes unnoticed.

# A log is not read again after its permissions are corrected

Case: `corrected-log-permission-not-retried`. **Found by** a tester of release 0.2.0.

**Symptom.** A release arrived while the log was unreadable. 120 s after `chmod` the plant still has no policy. `touch` on the log
ends it.

**Cause.** A failure is not repeated while the log's fingerprint is equal, and that has only names, sizes and
modification times.

**Fix.** The fingerprint includes each file's mode and ctime, which follows its owner and ACL. No fingerprint shows every cause,
such as an I/O error or an edit of `shared-columns.json`, so a failed check or derivation is also repeated after 60 s.

**Cost.** A log that stays unusable is imported once a minute, for at most 1% of the time.

**Tests.** `test_release_is_installed_when_the_logs_permissions_are_corrected` in `tests/operations/test_agent_recovery.py`,
`fingerprint_follows_the_permissions_of_a_log` and `failed_derivation_is_repeated_on_an_unchanged_log` in `crates/agent`.

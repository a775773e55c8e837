# A night that failed early left the previous night's summary

Case: `stale-summary-after-failure`. **Found by** a tester of release 0.2.0.

**Symptom.** After a typing error in one site's config, `local` exited with 1, but summary.json still said `completed`. So did a night
that was killed. `local DIR --output DIR` failed in this way from its second night on.

**Cause.** The summary was written only after the cluster had answered. The output's `sites/ID/` counted as a second log.

**Fix.** The night replaces the summary as soon as it holds the lock, and records an error that prevents the full one. A directory
without a log file is not a site's second log.

**Tests.** `test_night_that_fails_early_or_is_killed_replaces_the_previous_summary`,
`directory_beside_a_log_file_is_a_second_log_only_if_it_holds_one`.

**Cost.** The previous summary cannot be read during a night. A config that cannot be parsed still stops the night, since that site's
limits are unknown.

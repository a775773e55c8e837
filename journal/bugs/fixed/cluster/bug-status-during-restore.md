# During a restore, `status` and the dashboard misreported the release and the wait

**Found by** a tester of the unreleased 0.3.0: `restore-reports-wrong-release`, `restore-waits-for-zero-sites`. 0.2.0 has both.

**Symptoms.** Both said that the policy was withdrawn, while the plants ran a release from after the backup. If no site had the latest model,
they said that the restore waited for 0 sites, and named no remedy.

**Cause.** They showed only the restored records and `awaited_sites`, and ignored the rest of the restore's state.

**Fix.** They name the sites' highest release if the ledger ends before it. `GET /v1/status` has `restore_gap`, which they show once all sites have reported.

**Tests.** `test_status_during_a_restore_names_the_release_that_followed_the_backups_withdrawal`, and the lost model in `tests/operations/test_recovery.py`.

**Cost.** None. A restore still does not take a model that is newer than the backup from another replica's disk.

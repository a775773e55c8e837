# A restore lost a withdrawal, and a plant installed the withdrawn release

**Found by** a tester of release 0.2.0: `restore-installs-withdrawn-release`, and J29 in the journal. A tester of the
unreleased 0.3.0 found `held-site-misses-withdrawal-after-restore`.

**Symptom.** During the restore's hold, a site that had been offline installed the backup's release, which the operator had
withdrawn.

**Cause.** Sites returned only a release number, and the hold stopped only new releases.

**Fix.** The signed text that sites keep, which agents of 0.2.0 treat as opaque, now also lists the last release and all
withdrawals and rollbacks. The restore adopts them, a release only with its model. Polls mark a release from before the
restore as withheld until `releases resume`, and for good if a site knows a later number. The held site's case had already
been fixed by listing lost release numbers as [undone](../learner/bug-undone-policy-keeps-running.md).

**Tests:** the three tests on returned and withheld releases in `crates/ledger/tests/ledger/restore.rs`,
`withheld_release_is_not_installed`, and `test_site_that_was_offline_gets_the_withdrawal_that_the_backup_lacks`.

**Cost.** A new field in the poll, which agents of 0.2.0 ignore. The signed text adds about 200 bytes per listed release to
the first poll of each revision. A site without the release gets it only after `releases resume`.

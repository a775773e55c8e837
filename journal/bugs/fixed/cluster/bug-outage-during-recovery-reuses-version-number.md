# An outage during a recovery gave version numbers a second hash

Case: `outage-during-recovery-reuses-version-number`. **Found by** a tester of the fixes.

**Symptom.** Recovered replicas could not reach the archive, and published versions 2 and 3 while two of three sites were suspended and offline. A second recovery, from the archive and with those two sites, used both numbers again.

**Cause.** The archive lacked the first recovery and appeared complete, and a report to a recovery stores no decision at the site. Release 0.4.0 had accepted an archive only for the next epoch.
An outage also had no witnesses if a late site resumed a recovery just as the archive failed.

**Fix.** A recovery from a complete archive begins an outage, so it needs witnesses until it has written to the archive. After any other recovery, the earlier archive counts as a backup. See [the decision](../../../decisions/cluster/archive-outage-witnesses.md).

**Test.** `test_second_recovery_reuses_no_number_of_an_epoch_that_the_archive_lacks`, `recovery_that_resumes_as_the_archive_fails_needs_witnesses`, and the model's flaws `no-recovery-witnesses` and `no-next-epoch-check`.

**Cost.** After an abandoned recovery, the next one from the archive continues the numbers only if all sites report, as in 0.4.0. The cluster directory has one more file.

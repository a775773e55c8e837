# A restore discarded the withdrawal that a late site returned

**Found by** a tester of the unreleased 0.3.0: `late-site-withdrawal-lost`.

**Symptom.** Only a site that enrolled after the backup had seen a withdrawal. The other site kept the policy for good.

**Causes.** When the restore began again, the new epoch's own list displaced the late site's. An enrolment began it again
only for a site with a higher version.

**Fix.** The ledger ignores the releases in a list of its own epoch. `enrol` sends the epoch of the site's stored list, and
an earlier one begins the restore again. The epoch of the site's highest version cannot serve: a new site has that too,
and would cancel the first run.

**Tests:** `list_of_the_restored_epoch_does_not_displace_the_withdrawal_of_a_late_site` and
`test_restore_recovers_the_withdrawal_that_only_a_later_site_saw`.

**Cost.** The optional field `revocations_epoch` in the poll.

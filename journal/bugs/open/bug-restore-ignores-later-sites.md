# A restore reused the versions of sites that its backup lacked (partly open)

**Known issue (lost or forked data).** If no reporting site knows of the last two enrolments or revocations, a recovery can use version numbers again that only
the silent sites have seen.

**Found by** a tester of release 0.2.0: `restore-ignores-later-sites`.

**Symptom.** The restore ended without the sites that enrolled or were resumed after the backup. They never trained again,
and the cluster published other versions under their numbers.

**Cause.** It awaited only the backup's active sites, and its end was final.

**Fix.** It also awaits suspended sites. Until the epoch's first version, `AwaitSite` adds a site and begins an ended
restore again. Three events do that: a valid certificate that the ledger has no enrolment for, an enrolment during the
restore, and a poll with a higher version, which `enrol` also sends.

At first every new enrolment began the restore again, and a new site without an agent then blocked the next run. A waiting
period was rejected, because no period covers an offline site. A roster signed for the sites does not help if the backup's
sites were offline too. If a later site stays silent until the epoch's first version, and no other site saw its versions,
nothing can reveal them.

**Tests:** `restore_begins_again_for_a_site_that_the_backup_lacks` and `restore_waits_for_a_suspended_site` in the ledger's
tests, and the first test of `tests/operations/test_lost_history.py`.

**Cost.** A silent suspended site needs `sites revoke` or `finish-restore --force`. A late site cancels the first run.

**Since the [decision log](../../decisions/cluster/decision-log.md),** which replaced the code and tests above: a recovery waits for the sites of the winning chain, and sites store a change of the roster before they train. The expected failure of the rest is `recovery_is_correct_if_no_reporting_site_knows_two_enrolments`.

# A restore did not wait for a site that had enrolled again (restore-ignores-re-enrolled-site)

Found by a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** A site got a new key after the backup, and alone saw a withdrawal and versions 4 to 6. The restore ended without it, the
next run used those numbers again, and another plant kept the withdrawn policy.

**Cause.** Another site returned the revocation of the old key, which ended the wait as if the site itself were revoked. The contact
with the new key did not count either, since only an unknown or invited site could show a lost enrolment.

**Fix.** The signed list names the sites that have enrolled again, and the restore keeps waiting for them. If no returned list does,
a contact with a later key of a revoked site begins the wait. `sites revoke` ends it for good: a revocation in the current epoch covers
every lost key. `status` names the awaited sites.

**Tests.** `restore_waits_for_a_site_that_enrolled_again_until_it_reports_or_is_revoked` and
`later_key_of_a_revoked_site_shows_a_lost_enrolment`.

**Cost.** The signed list has the optional member `enrolled_sites`. Such a restore needs the operator to invite or revoke the site.

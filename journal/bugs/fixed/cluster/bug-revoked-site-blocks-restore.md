# A revoked site blocked a restore

**Found by** a tester of the unreleased 0.3.0: `revoked-site-blocks-restore`, a regression of fd891a9.

**Symptom.** A site that enrolled and was revoked after the backup polled once. The restore waited for it for good, and
`sites revoke` answered that it was not enrolled.

**Cause.** `AwaitSite` adds a name without a site record, and only a record's revocation removed a name.

**Fix.** A returned revocation removes such a name, and `sites revoke` creates a revoked record for it.

**Test:** `revocation_ends_the_wait_for_a_site_that_the_backup_lacks`.

**Cost.** None.

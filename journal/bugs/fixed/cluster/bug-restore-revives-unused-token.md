# A restore revived a token that was revoked, replaced or used after the backup

**Found by** a tester of the unreleased 0.3.0: `restore-revives-token-of-revoked-site`.

**Symptom.** A token that was unused in the backup enrolled a site, although the lost cluster had refused it.

**Cause.** Only the revocation of a key enters the list that sites return. A first enrolment, a second invitation and the
revocation of a revoked site end a token without an entry.

**Fix.** A restore or override invalidates every unused token. For a backup of an earlier release, the upgrade during the
restore does. More entries in the list were rejected: the token would work until a site returns the list.

**Test:** `restore_invalidates_the_unused_tokens_of_its_backup`.

**Cost.** Open invitations must be repeated after a restore, as `status` and the refusal say.

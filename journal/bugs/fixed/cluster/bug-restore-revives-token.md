# A restore revived a used enrolment token, or a revoked site

**Found by** a tester of release 0.2.0: `restore-revives-revoked-token`. The search for the same mistake found the second form.

**Symptom.** A revoked site enrolled again with a token that it had used after the backup. A site that renewed its key after
the backup and was then revoked became active again, with its earlier key.

**Cause.** A returned revocation applied only if it named the key in the backup.

**Fix.** A new revocation applies whichever key it names, unless the site has enrolled in a later epoch. The first attempt
removed only the token, and so missed the renewed key.

**Tests:** `token_that_was_used_after_the_backup_stays_invalid` and
`revocation_of_a_renewed_key_ends_the_key_in_the_backup_but_no_later_enrolment`.

**Cost.** A new table. A token that was issued to such a site during a restore, before the list returned, must be issued again.

# A recovery from a backup loses the later upload records (partly open)

**Known issue (lost or forked data).** After a recovery from a backup, the ledger lacks the newer upload records. Attach an archive, which has them all.

**Symptom.** After the loss of every disk, the ledger lacks the receipts and outcomes after the backup, and recovered versions lack their upload lists.

**Fixed part.** An [archive](../../decisions/cluster/archive.md) has each receipt before its site does (`test_loss_of_every_replica_loses_nothing_although_no_site_has_the_last_decisions`).

**Limit.** A site that stays silent leaves the same backup and the same reports whether or not it uploaded after the backup. No upload list can be verified without all its sites.

**Open part.** Signed receipts would let the reporting sites return theirs. A [second reader](../../measurements/promise-check-of-the-archive.md) did not accept that as a limit.

**Expected failure.** `test_restore_recovers_the_uploads_after_the_backup`.

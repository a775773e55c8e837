# A restore loses the upload records after its backup (open)

**Known issue (lost or forked data).** After a restore, the ledger lacks the upload records that are newer than the backup.

**Found by** a reader of the journal of release 0.2.0: J12.

**Symptom.** After the loss of every disk, the ledger lacks the receipts and outcomes after the backup, and recovered
versions lack their upload lists. Each site still has its own in `history.jsonl`, and its audit names them as lost.

**Cause.** Sites return signed manifests, but receipts are not signed.

**Why it is open.** Adopting unsigned receipts would let one site write any history of its own into the ledger. An upload
list can be verified against its manifest's hash only when every site in it has returned its entry, which silent and revoked
sites prevent. Models that no site held cannot be recovered at all. No fix was built.

**Test.** `test_restore_recovers_the_uploads_after_the_backup` is expected to fail.

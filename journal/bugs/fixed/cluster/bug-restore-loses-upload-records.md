# A recovery from a backup lost the later receipts and outcomes

**Found by** the developers. A [second reader](../../../measurements/promise-check-of-the-archive.md) did not accept it as a limit.

**Symptom.** After the loss of every disk, `uploads` lacked everything after the backup, also for the sites that had reported.

**Cause.** Uploads grow with the fleet, so the chain of decisions omits them, and no site was asked for its own.

**Fix.** After the recovery's end, and before its next upload, each site returns its records. The ledger accepts one only for a round of the recovered history, and a merge only into a recovered version
that can have used it. An outcome that the site never learned becomes `bytes_lost` or `run_finished`, as for an upload that was pending in the backup.

**Rejected.** Returning them with the report: the winning chain and the sites that enrolled later are known only at the end, and one entry would then apply them all. Signed receipts: a signature for each upload, to keep a site from misreporting only itself.

**Test.** `test_restore_recovers_the_uploads_after_the_backup`.

**Cost.** One request for each 100 records. Their rounds are lost, so these rows never move to history files. A site's word suffices for its own records.

**Limit.** A silent site leaves the same backup and the same reports whether or not it uploaded. After a fork, a round's number can name two rounds, so no record returns.
The [upload lists](../../open/bug-restore-loses-upload-lists.md) stay lost.

# A restore lost the upload records after its backup

**Symptom.** After the loss of every disk, the ledger lacked the receipts and outcomes after the backup, and recovered versions lacked their upload lists.

**Fix.** An [archive](../../../decisions/cluster/archive.md) has each receipt before its site does.

**Limit with a backup alone.** A site that stays silent leaves the same backup and the same reports whether or not it uploaded after the backup. Signed receipts
would return those of the reporting sites only, and no upload list can be verified without all its sites, so they were not built.

**Test.** `test_loss_of_every_replica_loses_nothing_although_no_site_has_the_last_decisions`.

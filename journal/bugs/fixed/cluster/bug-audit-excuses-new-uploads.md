# After a restore, a site's audit excused the loss of new uploads

**Found by** a reader of the journal of release 0.2.0: J16.

**Symptom.** The loss of an upload that the new epoch had acknowledged counted as a loss in the restore, if its base version
was older.

**Cause.** Receipts have no epoch, so the base version dated them.

**Fix.** A receipt for the epoch's first published round, or a later one, is no longer excused. Receipts of rounds that were
refused before it still are; a receipt with an epoch would change the ledger's largest table.

**Tests:** `restore_excuses_no_upload_that_the_new_epoch_acknowledged`.

**Cost.** None.

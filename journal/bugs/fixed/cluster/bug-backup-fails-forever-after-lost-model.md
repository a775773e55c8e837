# After a restore that lost an old model, every `backup` exited with 1

**Found by** a tester of the unreleased 0.3.0: `backup-fails-forever-after-lost-model`. 0.2.0 has it too.

**Symptom.** One model of a backup was corrupt. After the restore, each backup of the healthy cluster was written, but
failed with "repeat the backup when all run". A nightly job that always fails hides real failures.

**Cause.** The restored ledger still names the model, and `backup` did not distinguish a lost copy from an unreachable one.

**Fix.** `backup` follows the rule of `audit`. A model from before a finished restore, of which every node answers that it
has no copy, causes a warning and is listed in `lost_models`. A silent node or a loss in the current epoch is still an
error, whose message now also names the remedy for a loss.

Removing such models from the ledger at the end of the restore was rejected: the sweep would delete the copies of a survivor
that joins later, and a file from another backup could no longer repair the loss.

**Tests:** `test_backup_succeeds_without_a_model_only_if_a_restore_lost_it`. The remedy:
`test_backup_fails_without_a_model_of_the_current_epoch_until_it_is_copied_back`.

**Limits.** The alert `PessimistDamagedBlobs` continues until the model is copied back. A model that `nodes remove --force`
gave up fails `backup`, as it fails `audit`.

# Beside read-only credentials, a site's restore undid `policy withdraw`

**Found by** the tester of the fixes for vetoes and lost directories.

**Symptom.** After a backup, `policy withdraw`, the loss of the data directory and `restore`, the policy was adopted and not held. It gave 200 of 200 setpoints.

**Cause.** The withdrawal's copy could not be written, and the restored directory had the expected ID, so nothing recorded the withdrawal or the loss.

**Fix.** `restore` starts the hold after a data loss if it cannot create a file in `credentials_directory`.

**Test.** `test_restore_beside_read_only_credentials_does_not_undo_the_plants_withdrawal`.

**Cost.** Beside read-only credentials, every restore needs `policy approve` or `resume`, also if nothing was withdrawn.

**Limit.** The check sees only the access of `restore`. It misses credentials that were read-only for the withdrawal but are writable for the restore, and an earlier copy that is put back without `restore`.

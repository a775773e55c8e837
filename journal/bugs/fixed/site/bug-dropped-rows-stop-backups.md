# Deleting a fetched file as advised stopped the backups

Case: `dropped-rows-stop-backups`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `backup` refused to replace its copy after the engineer had followed the warning about deleted rows.

**Cause.** The deletion looked like a loss.

**Fix.** A fetch lists the files that it has warned of, and `backup` exempts those.

**Test.** `test_backup_continues_after_the_engineer_drops_deleted_rows`.

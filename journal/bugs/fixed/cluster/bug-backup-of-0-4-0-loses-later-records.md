# `backup` replaced a later backup that release 0.4.0 had written

Case: `backup-of-0-4-0-loses-later-records`. **Found by** a tester of the fixes to the recovery.

**Symptom.** After a recovery from the earlier of two backups, `backup` overwrote the later one, which had the only ledger with a site's tag.

**Cause.** The header of 0.4.0 has no log position, and a replica cannot read the encrypted ledger, so the comparison was skipped.

**Fix.** A recovery records an `OriginSummary`. Such a backup is replaced only if the source was complete, had a later decision, or was that very ledger file.
Refusing every header without a position would also have refused the backup from which the cluster was recovered.

**Cost.** One table and one command in ledger version 6. A backup of 0.4.0 that is earlier than the source, but ends with the same decision, is refused too, since nothing orders the two.

**Test.** `test_backup_of_release_0_4_0_keeps_records_that_are_no_decisions`.

# `backup` replaces a later backup of release 0.4.0 (open)

**Known issue (lost or forked data).** After a recovery from an earlier backup, `backup` replaces a later one that release 0.4.0 wrote if the two differ only in receipts, tags or other records that are no decisions.

Case: `backup-of-0-4-0-loses-later-records`. **Found by** a tester of the fixes to the recovery.

**Cause.** The header of 0.4.0 has no log position, and a replica cannot read the encrypted ledger.

**Why it is open.** Refusing every such header after a recovery would also refuse the backup from which the cluster was recovered. The recovery could record a checksum of its source to tell the two apart. That was not built.

**Expected failure.** `tests/operations/test_backup_without_position.py`.

# `backup` replaced a fuller backup whose ledger was write-protected

Case: `backup-replaces-unreadable-backup`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** After `chmod a-w ledger.redb` and a restore from an older backup, the scheduled `backup` replaced the only ledger with the
later records.

**Cause.** Opening a ledger needs write access, and any failure to open it counted as corruption.

**Fix.** The guard opens a copy, and a failure to read the original is an error.

**Test.** `test_write_protected_backup_is_not_replaced_by_one_that_holds_less`.

**Cost.** A backup needs room for one more copy of the ledger while it runs.

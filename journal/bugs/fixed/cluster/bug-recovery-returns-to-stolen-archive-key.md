# A recovery from a backup returned to a stolen archive key

Case: `recovery-returns-to-stolen-archive-key`. **Found by** a tester of the operator's tools.

**Symptom.** The recovered cluster resumed an attachment that had been replaced because its key was stolen.

**Cause.** The new epoch kept the source's attachment.

**Fix.** It gets a new one, unless the source is the archive itself. `recover` reads the files that the source lacks from the earlier attachment. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_recovery_from_a_backup_uses_a_new_archive_key_and_the_files_of_the_earlier_one`.

**Cost.** The cluster uploads all models again, and the archive is behind until then.

# A backup's intact copy of a forgotten model could not be recovered

Case: `backup-drops-forgotten-model`. **Found by** a tester of the fixes to the recovery.

**Symptom.** A recovery from a disk lost one model. After the next `backup`, the directory still had its file, but `recover` did not write it.

**Cause.** The end of a recovery had begun to delete the records of lost models, and `backup` and `recover` read only the recorded ones.

**Fix.** Both also look for the model of each version without a record. A replica offers such a model from its own data directory, so the cluster serves it again.

**Test.** `tests/operations/test_backup_keeps_model.py`.

# A second recovery forgot the first one's seal

Case: `second-recover-forgets-pending-seal`. **Found by** a tester of the fixes.

**Symptom.** `recover URL` failed after it had sealed the archive, and `recover BACKUP` followed. When the earlier cluster returned, `--abandon` refused, and the seal remained.

**Cause.** The second recovery deleted the record of the pending seal, and kept only its own archive among the files for `--abandon`.

**Fix.** Both records are lists, and a recovery takes over the seals of the interrupted ones.

**Test.** `test_abandonment_removes_the_seal_of_an_earlier_interrupted_recovery`.

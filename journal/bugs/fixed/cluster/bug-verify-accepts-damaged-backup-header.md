# `--verify` passed for a backup that `recover` refused

Case: `verify-accepts-damaged-backup-header`. **Found by** a second tester of the operator's tools.

**Symptom.** `backup.json` was empty.

**Cause.** Only the real recovery read that file.

**Fix.** Both read it. An encrypted backup does not need it, since only its cluster's root decrypts it.

**Test.** `test_only_the_models_that_a_recovery_lost_are_excused` recovers from such a backup.

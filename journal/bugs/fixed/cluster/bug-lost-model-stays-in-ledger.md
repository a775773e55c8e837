# A model that a recovery had lost blocked later operations

Case: `lost-model-blocks-replica-replacement` and `verify-fails-after-accepted-model-loss`. **Found by** a second tester of the operator's tools.

**Symptom.** No new replica became a voter beside a dead one, and `--verify` failed for every later backup.

**Cause.** The ledger still named the lost model as a live file.

**Fix.** The end of a recovery forgets each model and task file that no node has.

**Test.** `test_only_the_models_that_a_recovery_lost_are_excused`.

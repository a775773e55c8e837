# The upgrade missed a task that `releases create` had activated

Case: `upgrade-forgets-manually-released-task`. **Found by** a tester of the fixes to the ledger.

**Symptom.** After the upgrade from 0.4.0, the release of an earlier version made its wider task active again.

**Cause.** The migration searched only the runs that had released by themselves.

**Fix.** It searches the releases.

**Test.** `upgrade_keeps_the_task_that_a_manual_release_has_activated`.

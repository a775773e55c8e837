# A held site kept a rolled-back policy after a restore

**Found by** a tester of the unreleased 0.3.0: `rollback-lost-with-its-model`.

**Symptom.** A site that had missed a rollback kept the undone policy, although another site returned the rollback.

**Causes.** The restore dropped a rollback whose model was lost. `list_undone_releases` judged a range of lost numbers by
its first, so a rollback to a number inside the range undid none.

**Fix.** The rollback is recorded without its model. If it would be the current release, or its manifest is lost too, it is
recorded as a withdrawal. A lost range is undone from the number after the rollback's target.

**Tests:** `rollback_after_the_backup_undoes_its_releases_although_its_model_is_lost` and
`withdrawal_and_rollback_undo_releases_whose_records_a_restore_lost`.

**Cost.** Such a withdrawal also ends the policies from before the rollback's target.

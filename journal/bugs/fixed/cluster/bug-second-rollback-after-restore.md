# After a restore, a second rollback released what the first had undone

**Found by** a tester of the unreleased 0.3.0: `second-rollback-after-restore-revives-release`.

**Symptom.** The first rollback returned to a release whose record a restore had lost. The second went forward again, to the
policy that the first had taken back, or repeated a withdrawal.

**Cause.** `trace_rollback_targets` replaces a rollback by its target's record. Without that record, the rollback kept its own position.

**Fix.** The search continues from the target's number, which every rollback stores.

**Test:** `repeated_rollback_goes_further_back_from_a_release_whose_record_is_lost`.

**Cost.** None. Releases without any record are skipped, as before.

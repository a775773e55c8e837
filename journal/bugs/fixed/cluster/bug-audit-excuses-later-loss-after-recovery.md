# After a recovery, the later loss of an earlier model was excused

Case: `audit-excuses-later-loss-after-recovery`. **Found by** a tester of the operator's tools.

**Symptom.** `audit` and `backup` passed without the released model, which the recovery had kept.

**Cause.** Both excused every model of an earlier epoch.

**Fix.** The end of a recovery forgets each model and task file that no node has, and only those are excused.

**Test.** `test_only_the_models_that_a_recovery_lost_are_excused`.

**Cost.** A cluster that 0.4.0 has recovered keeps the earlier rule until its next recovery.

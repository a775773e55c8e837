# After a failed edit of `[source]`, the trial was measured without the earlier rows

Case: `edited-source-stops-the-trial-measurement`. **Found by** a tester of the fixes.

**Symptom.** With `equipment_changed`, the agent logged "cannot measure the trial's savings".

**Cause.** Only training [fell back to the previous source's rows](bug-failed-source-edit-replaces-policy.md).

**Fix.** The trial and its metrics read the same paths as training.

**Test.** `test_trial_is_measured_on_the_rows_of_the_earlier_source`.

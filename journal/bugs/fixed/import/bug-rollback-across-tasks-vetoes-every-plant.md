# A rollback to a release with another reward made every plant refuse it

**Found by** the tester of [the fix for reversed meters](../site/bug-merged-site-adopts-reversed-meter.md), which caused it. No release has it.

**Symptom.** A run read a cost column as its reward, and the operator rolled back. Three honest plants of three then refused the earlier version as having a reversed meter.

**Cause.** The effects of the last judged upload replaced the release's signs, although they were effects on another reward.

**Fix.** Each entry of `uploaded-effects.json` names its task, without `discount`, and the reward's column, which the task's hash omits. Other entries leave the release's signs in force.

**Failed attempt.** With the task's hash alone, three plants of three still refused.

**Tests.** `test_rollback_ignores_the_effects_under_another_task` and `entry_covers_only_its_own_rounds_and_task`.

**Cost.** A merge under a renamed reward column cannot clear a plant of a release's signs while that release still reads the old column.

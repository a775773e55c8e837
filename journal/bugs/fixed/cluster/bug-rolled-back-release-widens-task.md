# A release of an earlier version made its wider task active again

Case: `rolled-back-release-widens-task`. **Found by** a tester of the clients' histories.

**Symptom.** A narrower task had become active through `runs start --proposed`. After `releases create` of an earlier version and its rollback, the next night trained and released the wider task.

**Cause.** Every release activated its version's task, unless `tasks activate` had been used since.

**Fix.** An activation records the run whose release made it, and an earlier run's version does not replace it. Both ways of choosing a task thus last equally. Restoring the earlier task at a rollback was rejected: the rollback of a narrower task's first release would widen the range.

**Test.** `release_of_an_earlier_version_keeps_the_task_of_a_later_one`.

# After a rollback across a task change, `local`'s sites had no policy

Case: `local-refuses-earlier-task-release`. **Found by** a tester of the [row disclosure fix](../../../decisions/site/row-disclosure.md), which caused it. No release had it.

**Symptom.** Each site refused to derive the earlier release's policy, since that task "could reveal single rows".

**Cause.** Each night rewrote `approved_tasks` with only its own task.

**Fix.** `local` writes the entry `"*"`, which approves every task. A list that grows each night would miss the tasks of an output directory from 0.4.0.

**Test.** `test_rollback_to_an_earlier_task_that_needs_approval_gives_site_policies`.

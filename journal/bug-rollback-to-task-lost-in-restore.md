# A rollback to a task whose run a restore lost left the plants without a policy

**Found by** a tester of the unreleased 0.3.0: `rollback-to-task-lost-in-restore`.

**Symptom.** After a restore, a change of the task and a rollback, every site reported that the release's task was lost.

**Cause.** The agent searched only the released and the latest task, although `tasks/` held the text.

**Fix.** It searches `tasks/` too.

**Test.** `test_rollback_installs_a_release_of_an_earlier_task_whose_run_is_lost`.

**Cost.** None.

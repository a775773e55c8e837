# A rollback to a task whose run a restore lost left the plants without a policy

**Found by** a tester of the unreleased 0.3.0: `rollback-to-task-lost-in-restore`.

**Symptom.** After a restore, a change of the task and a rollback, every site reported that the release's task was lost.

**Cause.** The agent searched only the released and the latest task, although `tasks/` held the text.

**Fix.** It searches `tasks/` too.

**Test.** `test_rollback_installs_a_release_of_an_earlier_task_whose_run_is_lost`.

**Cost.** None.

`test_release_whose_task_a_restore_lost_is_never_installed_beside_another_task` failed in CI after this fix, since the site now found a copy that the test
had not deleted. It deletes `tasks/` too, and keeps its assertions.

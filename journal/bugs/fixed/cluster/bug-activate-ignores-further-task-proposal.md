# `tasks activate` ignored a further task's proposal

Case: `activate-ignores-further-task-proposal`. **Found by** a tester of the fixes to the ledger.

**Symptom.** After `tasks propose` for a further task, `tasks activate` succeeded and activated the first task. Release 0.4.0 activated the proposal.

**Cause.** An earlier fix made the command always select the first task, and changed the test of that sequence to pass `--task`.

**Fix.** Without a name, the command activates the only proposal. It fails and asks for `--task` if several tasks have one, or if a further task has one and the first task's last run has failed, since that run may have advised the command.

**Test.** `test_several_tasks.py` has its earlier assertion again, and `test_task_selection.py` covers both refusals.

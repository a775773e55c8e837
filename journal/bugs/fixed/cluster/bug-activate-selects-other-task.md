# `tasks activate` activated another task's proposal

Case: `activate-selects-other-task`. **Found by** a tester of the cluster's core.

**Symptom.** A failed run of the first task advised `tasks activate`, which changed a further task instead.

**Cause.** Without a name, the command took any task with a proposal, and the advice named no task.

**Fix.** With several tasks, the advice in a run and a webhook message has `--task`. Without a name, the command [fails if several tasks can be meant](bug-activate-ignores-further-task-proposal.md).

**Test.** `tests/operations/test_task_selection.py`, `advice_in_a_failed_run_names_its_task`.

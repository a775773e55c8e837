# `--task FILE` replaced the active task without a record

Case: `task-file-replaces-task-silently`. **Found by** a tester of the manual.

**Symptom.** `schedule set --task task/task.toml` activated an edited file. Neither the reply nor `changes` said so.

**Cause.** The description covered only the schedule.

**Fix.** Each change that activates a task as a side effect names it, as does a run whose release will. `schedule set` says so too. Refusing the file was rejected, since `--help` documents it.

**Test.** `change_names_the_task_that_a_schedule_or_a_run_chooses`, `tests/operations/test_task_selection.py`.

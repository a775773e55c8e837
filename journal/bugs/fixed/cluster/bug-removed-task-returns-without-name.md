# A removed task returned from a recovery without its name

Case: `removed-task-returns-without-name`. **Found by** a tester of the operator's tools.

**Symptom.** `tasks list` showed it under its hexadecimal ID.

**Cause.** The record of the removal deletes only the task's decision rows, and any other row counts as a task.

**Fix.** The end of a recovery removes each task without a name, a run and an enrolled site.

**Test.** `task_that_was_removed_after_the_backup_stays_removed`.

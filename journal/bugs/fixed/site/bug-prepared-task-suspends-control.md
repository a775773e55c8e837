# Preparing a task suspended a running `control`

Case: `prepared-task-suspends-control`. **Found by** a tester of the clients and connectors.

**Symptom.** After a tag and a limit were added for the next task, no step was active until a restart.

**Cause.** An edit of `[limits]` was refused if anything in `[format]` had changed.

**Fix.** Only the entries that the running task uses are compared.

**Test.** `only_a_format_that_the_task_uses_needs_a_restart`.

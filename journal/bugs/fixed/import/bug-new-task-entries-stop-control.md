# Preparing a new task stopped a running `control` until its restart

Case: `new-task-entries-stop-control`. **Found by** a tester of the site agent and connectors. [Reloading the limits](../supervisor/bug-edited-limits-ignored.md) caused it.

**Symptom.** After a `[limits]` entry for the next task and `check-log`, 0 of 288 steps got setpoints.

**Cause.** The error was cached by the file's text, but it also depends on the known tasks.

**Fix.** Only an accepted text is cached. Until `check-log` has stored the task, the entry looks like a misspelled limit, and still returns control.

**Test.** `an_error_ends_without_another_edit_once_the_limits_are_accepted`.

**Cost.** An invalid file is parsed at every row or poll.

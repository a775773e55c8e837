# An undone edit of a limit stopped `control` at the next task change

Case: `undone-limit-stops-control-at-task-change`. **Found by** a tester of the fixes.

**Symptom.** An invalid bound was appended to the last limit, refused, and removed again. After the next task change, `control` took the complete file for truncated.

**Cause.** [The check at a task change](bug-task-change-accepts-truncated-config.md) had a second watcher, which accepted limits that the service had refused.

**Fix.** The service's own watcher passes to the next service, which replaces it only once it has accepted its limits.

**Test.** `test_a_task_change_accepts_the_config_after_an_undone_edit`.

# A repaired plant kept its veto while the runs trained another task (partly open)

**Known issue (wrong rows or no advice).** If the runs' task differs from the release's, a flag in a column that only the new task
reads also vetoes the release. Only a run of the task that raised a flag, or of the release's task, ends it, so a repaired plant
can stay flagged until such a run.

**Found by** a tester of the fix in bug-veto-ignored-under-changed-task.md, which had caused it.

**Symptom.** Releases were held, and the task differed in one limit. After a repair and two runs without a diagnosis, the plant gave setpoints on 0 of 200 rows.

**Cause.** The agent had one diagnosis for all tasks. A run of another task could set it, but no such run could end it.

**Fix.** `task-findings.json` has the last finding for each task hash, in the order of the merges. A release takes the strictest of its own task's finding and the later ones.

**Test.** `fault_of_another_task_ends_with_a_merge_under_that_task_or_the_released_one` and `fault_of_the_released_task_ends_only_with_a_merge_under_that_task` in crates/site.

**Cost.** One small write after each run. A flag whose task is never run again lasts until a run of the release's task, or a release of a later task. A flag of unknown origin
counts as one of the release's task: one that an earlier agent stored, or that a new release takes during a run.

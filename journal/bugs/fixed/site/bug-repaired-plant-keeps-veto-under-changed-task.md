# A repaired plant kept its veto while the runs trained another task

**Found by** a tester of the fix in bug-veto-ignored-under-changed-task.md, which had caused it.

**Symptom.** Releases were held, and the task differed in one limit. After a repair and two runs without a diagnosis, the plant gave setpoints on 0 of 200 rows.

**Cause.** The agent had one diagnosis for all tasks. A run of another task could set it, but no such run could end it.

**First fix.** One finding for each task hash. A flag then still lasted until a run of the task that had raised it, or of the release's task.

**Second fix.** A flag concerns signals, not limits or a discount. So a merge of at least three plants that clears the site ends the flag of every task whose step, reward and actions it shares,
and whose other signals it includes. The agent decides that from the tasks' texts when it stores a lease.

**Test.** `clearance_ends_the_flag_of_another_task_only_if_its_task_has_the_same_signals`.

**Cost.** A finding names no column. While the fault lasts, a flag under a task with a further sensor therefore also vetoes a release that does not read that sensor. That errs towards the plant's own controller.

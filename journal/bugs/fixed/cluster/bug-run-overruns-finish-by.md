# A run published and released after its finish-by time

Case: `run-overruns-finish-by`. **Found by** a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** With a check of 45 s, a run ended 30 s late. If the task directory hung on every replica, it never ended.

**Cause.** Only the planner compared the time, between two steps, and the driver loaded the reference check before it asked the planner.

**Fix.** The driver abandons the loading and the step at that time, as it abandons a step of a cancelled run.

**A regression** (`finish-by-releases-by-discarded-scores`, from a tester). If the abandoned step was scoring the versions under an edited check, the run released by the old
scores. It now fails, but only if this leader has seen the ID change: after a restart, a scratch file alone gives another ID (`scratch-file-fails-run-at-finish-by`,
`test_scratch_file_of_the_check_prevents_no_release_after_an_outage_at_the_finish_time`). A leader that starts after the finish-by time therefore trusts the recorded scores.

**Tests.** `test_finish_time_releases_nothing_by_the_scores_of_a_replaced_check`, `run_ends_at_its_finish_time_during_a_check` and `run_ends_at_its_finish_time_while_every_task_directory_hangs`.

**Cost.** A round that is being merged or checked at that time publishes nothing.

**A fault of the last test.** In 4 of 82 runs it hung other tests of its process. It replaced the task file by a FIFO while the stopped node's check still ran, and that
thread kept the process-wide lock of commands, as a backtrace showed. The test now waits until the first round is open.

# The gate compared scores of two different checks

Cases: `check-edited-during-run`, `check-replaced-during-run`. **Found by** two testers of release 0.2.0.

**How it showed.** The reference script was replaced during a run. Versions that were 50% worse were published and released.

**Cause.** The script was hashed once for each run, but each call ran the file that was then on the disk.

**Fix.** After each call, the check compares its input files with their state at hashing. After a change, the driver discards the step's
result and loads the check again. The new ID then makes the planner score the baselines again. The inputs are the files that the command
names, their neighbors and the task directory's top level, so imported modules and data count too.

| Option | Verdict |
|---|---|
| Run the command in a private copy | Not built. It breaks relative paths out of the directory, and `local` has all logs there. |
| Score the parent again in every round | Built later, for [inputs that are not watched](../cluster/bug-check-input-change-unnoticed.md). |
| Recognize scratch files by calling the command twice | Built, then dropped: a node's own log in the directory would discard every step for good. |
| **Stop watching a file after its third change** | Chosen. For a named file, only changes in consecutive calls count. |

A tester of the fix found three gaps, now closed. A named log that changed now and then, or a rotating trace file, stalled the run for good
(`check-output-stalls-run`), so the discards have a total limit. Three `chmod` calls ended a file's watch, and new files had none
(`unwatched-check-edit`), so only contents count and each call scans again. Scoring the baselines again dropped the run's best version
(`unrelated-file-drops-run-best`), which is now scored too.

A second tester showed that a new file was watched but was no change, and that an edit which was reverted during a call went unseen
(`check-edit-still-unnoticed`). Files are now compared before each call too, and one that appears between calls is a change.

**Limits.** A file in a subdirectory from which the command names nothing is not watched, since `local` keeps its output there. A file that
appears during a call counts as the command's output. Rotating traces have [their own limit](../import/bug-new-files-end-check-watch.md).

**Tests.** `check_that_is_edited_during_a_run_scores_the_previous_version_again`, `every_edit_of_the_script_gives_a_new_id`,
`scratch_file_and_log_do_not_keep_the_check_outdated`. The cluster tests set each candidate's score through a file beside the script, which
is this bug, so that file moved into a subdirectory.

**Cost.** A command's ID differs from that under 0.2.0. A command with a scratch file that already exists repeats up to three steps in each run.

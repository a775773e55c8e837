# The printed `releases resume` ended another task's hold

Case: `resume-hint-lifts-other-hold`. **Found by** a tester of the manual.

**Symptom.** After `releases hold --task chiller`, the printed command ended the first task's hold.

**Cause.** Replies and their advice named no task.

**Fix.** With several tasks, the replies of `releases`, `runs` and `schedule` name theirs. One function adds `--task` to the commands that a reply or an error advises.

**Test.** `tests/operations/test_task_selection.py`.

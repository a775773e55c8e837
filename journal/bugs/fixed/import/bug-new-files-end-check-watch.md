# A check's output files ended the watch of its inputs

Case: `new-files-end-check-watch`. **Found by** a tester of the [fix for edited checks](../learner/bug-check-changed-during-run.md).

**How it showed.** A check rotated a trace file in the task directory. After ten calls, an edit of a module that it imports went unnoticed,
so the gate compared scores of two checks.

**Cause.** All files that the command does not name shared one limit of ten changes, which output files used up.

**Fix.** That limit now covers only files that appear, disappear, or were created during a call. A change of any other file between two
calls always counts, up to the file's own limit, since the command cannot have made it. Such changes during a call have a second limit of
ten, because a command may overwrite a ring of traces from an earlier run.

**Test.** `output_files_do_not_end_the_watch_of_a_module`.

**Cost.** A command that both creates and overwrites many files can discard 20 steps in a run instead of 10.

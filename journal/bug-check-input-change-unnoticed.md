# Some changes of a command's inputs kept the baselines

Case: `renamed-check-input-keeps-baselines`. **Found by** a tester of the unreleased 0.3.0. **Partly open.**

**How it showed.** A candidate that scored 140 was published, although its parent scored 150 on the same check. During the run, an input had been
renamed, added while the command ran, or edited in a subdirectory.

**Cause.** The check's ID covered no paths, a file that appeared during a call counted as output, and subdirectories are
[not watched](bug-check-changed-during-run.md).

**Fix.** The ID covers the paths within the task directory. A file that appears during a call is a change, within the existing limit of ten such calls.

**Open.** An edit in a subdirectory from which the command names no file. `input_in_a_subdirectory_scores_the_parent_again` is expected to fail.
No fix was built. Watching subdirectories would hash every site's log and the output of `local`. Scoring the parent again beside each
candidate would close it for deterministic commands at twice the time, but the cluster tests set each candidate's score through such a file, and would all need another way.

**Test.** `input_that_is_renamed_or_added_during_a_call_scores_the_parent_again`.

**Cost.** A command that creates a file repeats one step, and up to ten in a run if it does so in each call.

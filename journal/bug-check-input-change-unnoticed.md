# Some changes of a command's inputs kept the baselines

Cases: `renamed-check-input-keeps-baselines` and `failover-mixes-check-scores`. **Found by** two testers of the unreleased 0.3.0.

**How it showed.** A candidate that scored 140 was published, although its parent scored 150 on the same check. During the run, an input had been
renamed, added while the command ran, or edited in a subdirectory. In the second case, a new leader's installed simulator scored 10% higher, and a version that
was 8% worse was released.

**Cause.** The check's ID covered no paths, a file that appeared during a call counted as output, and subdirectories are
[not watched](bug-check-changed-during-run.md).

**Fix.** The ID covers the paths within the task directory. A file that appears during a call is a change, within the existing limit of ten such calls.

No watch covers every input: watching subdirectories would hash every site's log, and still miss packages and databases. So the leader scores the
parent again after each candidate that passes, and the best version too if the parent's score has changed. If the candidate fails against a
current score, the check gets a new ID, and the step is repeated on new baselines. After ten repeats in a run, such a round is refused.

Treating every changed score as a new check was not built. A noisy command would then score up to four versions after each round.

**Tests.** `input_that_is_renamed_or_added_during_a_call_scores_the_parent_again`, `input_in_a_subdirectory_scores_the_parent_again`,
`unwatched_edit_scores_the_best_version_again`, `candidate_is_refused_if_its_parent_cannot_be_scored_again` and
`command_whose_scores_keep_changing_refuses_the_round_instead_of_repeating_it`. They replace an expected failure in the check's own tests,
which required a watch of subdirectories.

**Cost.** One more call of the command for each published version. A noisy command's candidate must pass twice. A command that creates a file repeats
one step, and up to ten in a run if it does so in each call.

# Some changes of a command's inputs kept the baselines

Cases: `renamed-check-input-keeps-baselines` and `failover-mixes-check-scores`. **Found by** two testers of the unreleased 0.3.0.

**How it showed.** A candidate that scored 140 was published, although its parent scored 150 on the same check. During the run, an input had been
renamed, added while the command ran, or edited in a subdirectory. In the second case, a new leader's installed simulator scored 10% higher, and a version that
was 8% worse was released.

**Cause.** The check's ID covered no paths, a file that appeared during a call counted as output, and subdirectories are
[not watched](../learner/bug-check-changed-during-run.md).

**Fix.** The ID covers the paths within the task directory. A file that appears during a call is a change, within the existing limit of ten such calls.

No watch covers every input: watching subdirectories would hash every site's log, and still miss packages and databases. So the leader scores the
parent again after each candidate that passes. If that score has changed and repeats, the best and released versions are scored too. If a changed score
exceeds the candidate's, the check gets a new ID, and the step is repeated on new baselines. After ten repeats in a run, such a round is refused.

A tester of the first version found two faults. It tested only the 2%, so a slightly worse version replaced the release (`higher-scores-replace-better-release`).
And noise gave the check a new ID, which failed 4 of 50 runs at their finish-by time (`noisy-check-fails-run-at-deadline`). A score that does not repeat now
keeps the ID, and refuses only a candidate that is over 2% below both new scores.

A second tester showed that noise of 0.01% hid a rise of 10% (`tiny-noise-hides-higher-scores`), and that a rise of 1% kept the release's earlier score until a later
candidate overtook it (`small-rise-replaces-better-release`). A change now counts if it is 100 times the difference of two calls, and every changed score above the
candidate's gives new baselines. `small_or_slightly_noisy_rise_of_the_best_score_gives_new_baselines` shows both.

A third tester showed that a drift of 0.001% a round then spent the ten repeats, and refused 40 of 50 rounds (`drifting-score-refuses-rounds`). With the repeats spent,
only a changed comparison refuses the round: `drift_that_changes_no_comparison_refuses_no_round`. That left [stale scores](bug-stale-best-score-after-drift.md).

**Open in 0.3.0.** Under larger noise, an edit can still replace a slightly better release, and lower the versions by up to 4% from the best. Two noisy scores that are equal by chance count as
an edit, which failed 2 of 50 runs with a two-valued score at their finish-by time (`rounded-noisy-score-fails-run-at-deadline`). The expected failures are
`noisy_rise_of_all_scores_does_not_replace_a_better_release` and `noisy_scores_that_are_equal_by_chance_keep_the_baselines`.

**Tests.** `input_that_is_renamed_or_added_during_a_call_scores_the_parent_again`, `input_in_a_subdirectory_scores_the_parent_again`,
`unwatched_edit_scores_the_best_version_again`, `unwatched_rise_of_all_scores_does_not_replace_a_better_release`,
`noisy_command_keeps_its_baselines_and_refuses_only_below_both_new_scores`, `scores_that_rise_after_every_candidate_end_the_round`,
`candidate_is_refused_if_its_parent_cannot_be_scored_again` and
`command_whose_scores_keep_changing_refuses_the_round_instead_of_repeating_it`. They replace an expected failure in the check's own tests,
which required a watch of subdirectories.

**Cost.** One more call of the command for each published version, and two for a noisy command, whose candidate must pass twice. A command that creates a file repeats
one step, and up to ten in a run if it does so in each call.

## Final fix

Each call runs in a fresh copy of the [task bundle](../../../decisions/cluster/task-bundle.md), and a version keeps its published score. Any other score of the parent refuses the round, and noise is named.
The watch of files and its tests are deleted. `rise_of_all_scores_during_a_run_does_not_replace_a_better_release` has the noisy rise, and
`change_of_the_simulator_during_a_run_refuses_each_round_until_it_is_undone` the other edits.

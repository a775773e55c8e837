# A policy outside the task's new limits kept the release

Case: `narrowed-range-never-released`. **Found by** a tester of release 0.2.0.

**How it showed.** An action's minimum was raised from 50 to 77. The old policy outscored every new one because it went below 77.

**Cause.** The release rule compared any two policies with the same columns.

**Fix.** A run records the released version as forbidden if an action's range, its steps or a constraint has become narrower. The run's best
trained version then replaces it, as in a first release.

**Failed attempt.** I first treated such policies as not comparable. That left the forbidden one running until an operator acted, even
where the new one scored higher, and broke the set-up of `recopied-node-reverts-task`.

A tester of the fix found that it also replaced a better release after the steps became finer (`wider-limit-releases-worse-policy`), and
without the operator after a change of columns (`new-constraint-releases-uncompared-policy`). Both are corrected. A new constraint on the same
columns still counts as narrower, even if the old policy keeps it.

**Tests.** `test_narrower_limit_replaces_a_release_that_scores_higher`, `narrower_range_step_or_constraint_forbids_the_earlier_policy`.
The original case passed by chance before the fix, because the new policy scored higher. The first test fails there.

**Cost.** One more field in a run's baselines, from format 3.

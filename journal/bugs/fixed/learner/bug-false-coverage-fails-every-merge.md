# One upload's coverage made every later merge fail

Case `one-upload-blocks-all-later-merges`. **Found by** a tester of the core. In 0.2.0 only that round failed.

**How it showed.** The only site with an optional sensor sent 1e19 as that column's lower bound. The version was published, and every later round ended as `merge_failed`,
also after a revocation, a rollback and a restart.

**Cause.** Nobody outvotes a column's only holder, so its coverage and moments enter the model. The next round's states were clamped to that coverage, and the policy's fit
overflowed. A refusal keeps the model. A sweep of 3 rounds for each value found the same with a scale of 1e-20, and a panic in the scoring with a scale of -3e38.

**Fix.** Scoring first rejects moments or a coverage beyond 1e15 as `non_finite`. The states of a fit are bounded by 1e6 scales, beyond which a policy refuses its input anyway,
so a stored model with such a coverage no longer overflows it. A pooled scale below 1e-15 counts as 0.

**Test.** `extreme_statistic_fails_no_merge_and_no_other_upload`.

**Cost.** None measured. A column's only holder can still give it a false range while it takes part.

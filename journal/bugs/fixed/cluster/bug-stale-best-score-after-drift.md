# After a drift, a stale score let a worse version replace the release

**Found by** a reader of commit 47dab4b, which was never released.

**How it showed.** A drift spent the run's ten repeats, and then all scores rose by 1%. A later version, 0.9% worse than the release, replaced it.

**Cause.** With the repeats spent, a rise that changed no comparison was ignored. The publication then stored a current score for the parent, so the next
confirmation found it unchanged and did not score the best and released versions. Their stored scores were 1% too low.

**Fix.** Changes that alter no comparison have ten repeats of their own. Once those are spent, each confirmation scores every compared version, and
a change that alters a comparison still has its repeats. A new leader needs no such state, since the counts are part of the check's ID.

**Test.** `rise_after_a_long_drift_does_not_replace_a_better_release`.

**Cost.** Up to ten more repeated steps in a run, and after ten drifts up to three more calls for each candidate.

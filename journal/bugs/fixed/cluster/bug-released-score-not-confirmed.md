# The leader alone scored the released version

Case: `released-score-not-confirmed`. **Found by** a tester of the cluster's core.

**How it showed.** The leader's simulator gave the release 50 instead of 100, and a policy of 60 replaced it.

**Cause.** Only a candidate's and its parent's scores had a vote. The best version's score after a changed check had none either.

**Fix.** Both get the majority's score. Without one, the next round scores the release again, and until then only its published score can count.

**Tests.** `score_of_the_release_counts_only_with_a_majority`.

**Cost.** One more call on the followers, in a run whose release is neither the latest nor the best version.

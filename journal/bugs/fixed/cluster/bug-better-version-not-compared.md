# A run released nothing if the release had changed after its last merge

Case: `better-version-not-compared`. **Found by** a tester of the clients' histories.

**Symptom.** A candidate was promoted while the run waited for its last round. The run ended with `not_compared`.

**Cause.** Only a merge scores the release, so the run had the score of the earlier one.

**Fix.** With a reference command, the release's own score counts if it is of the same check and policy. Scores of the fleet check from two rounds are not comparable, so that check keeps the release until the next run.

**Test.** `run_compares_its_best_version_with_a_release_that_followed_its_last_merge`.

# `status` subtracted the fleet scores of two nights

**Found by** a tester of the operator's tools, as `status-compares-fleet-scores`.

**Symptom.** `status` said "-0.0016 against the release before" about a version that its run had found better by 0.0050.

**Cause.** It compared two manifests' scores whenever their check and task were equal. The fleet check's ID is constant, but its
scores depend on each round's logs.

**Fix.** Under the fleet check, both scores are those of the run that compared the two versions, as on the dashboard.

**Test.** `fleet_scores_are_compared_only_within_the_run_that_scored_both_versions`.

**Cost.** `status` has no comparison if no run compared the two versions, as after a rollback.

# A run released an untrained version after its check changed

Case: `untrained-version-released-after-check-change`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** An untrained version 1 scored 0.5% above the trained ones, and a new file in the task directory changed the check's ID.
The run released version 1, which every agent refused.

**Cause.** After a change of the check, `record_baselines` chose the run's best version again, and did not ask whether it is trained.

**Fix.** It takes the best releasable one of the three versions that were scored again. Ledgers before format 3 keep the old rule, so that
replicas of both builds agree during an upgrade.

**Test.** `untrained_version_is_not_released_when_the_check_is_replaced`.

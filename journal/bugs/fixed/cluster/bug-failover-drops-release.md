# A change of the leader in a run's last round dropped the release

Case: `failover-drops-release`. **Found by** a tester of the core. 0.2.0 does not have it.

**Symptom.** The reference command writes a log. The leader restarted in the round that the finish-by time ended, and the run ended as `not_compared`,
although its best version scored 1011 and the release 1007.

**Cause.** The log gives the new leader's check another ID, so it scored the baselines again. That cleared the release's score, which only the next merge computed.

**Fix.** Once the run has a best version, the baselines include the release's score, if the check can run that policy.

**Test.** `changed_check_scores_the_release_without_a_further_round`.

**Cost.** One more call of the check when its ID changes during a run. The baselines have a new optional field in the unreleased format 3.

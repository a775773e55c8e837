# After an abandoned recovery, a rotation made every replica give up its state

Case: `rotation-after-abandon-discards-all-state`. **Found by** a tester of the operator's tools.

**Symptom.** The rotation of a stopped cluster issued generation 1.1, which the replicas took for a recovery.

**Cause.** Without an answer from the cluster, the rotation continued the root's last epoch.

**Fix.** The root records abandoned epochs. If the root is ahead of the authority for an unknown reason, the rotation is refused. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_rotation_of_a_stopped_cluster_does_not_continue_an_abandoned_epoch`.

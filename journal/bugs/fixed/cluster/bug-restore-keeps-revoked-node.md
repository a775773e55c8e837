# A replica that was revoked after the backup stays a voter after the restore

Case: `restore-keeps-revoked-node`. **Found by** a tester of the operator's tools as a lead, and reproduced by another.

**Symptom.** `cluster create --from-backup` recreates the replica, and a site returns its revocation. The others refuse it, but it stays a voter. The cluster then tolerates no fault and adds no
signing key, and `nodes list` says only that it cannot be reached. Nothing is lost.

**Cause.** `keys revoke node` removes the member, but a returned revocation does not.

**Fix.** None was attempted. Repeating `keys revoke node` removes it. Listing only the current replicas in `cluster create`, as docs/recovery.md says, avoids it.

**Expected failure.** `test_restore_removes_a_replica_that_was_revoked_after_the_backup`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. The leader removes any member whose identity is revoked. `test_restore_removes_a_replica_that_was_revoked_after_the_backup` passes.

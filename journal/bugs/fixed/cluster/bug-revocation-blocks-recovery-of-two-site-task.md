# Revoking a site that had reported blocked the recovery's end

Case: `revocation-blocks-recovery-of-two-site-task`. **Found by** a tester of the fixes to the recovery.

**Symptom.** With two sites in a task, the recovery never ended although both had reported.

**Cause.** The revoked site counted among the task's sites, but its report no longer did.

**Fix.** Its report still counts, since it refuses the earlier cluster.

**Test.** `test_recovery_ends_after_the_revocation_of_a_site_that_has_reported`.

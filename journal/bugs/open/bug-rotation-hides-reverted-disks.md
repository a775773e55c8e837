# A rotation hides reverted disks (open)

**Known issue (lost or forked data).** If all disks revert to copies from before a `cluster rotate-authority`, the loss goes unnoticed unless a site has
connected between the rotation and the revert. Withdrawn policies are then released again. Repeat the later withdrawals and revocations.

**Found by** an independent tester. A site stores a withdrawal and goes offline. The authority is rotated, and then all data directories revert while the credentials stay.
The cluster serves the withdrawn release and a revoked site, and `status`, `audit` and that site's `audit` succeed.

**Cause.** The reverted ledger records the credentials' generation when it starts. `lacks_decision` ignores a head of an earlier generation, since a thief may have signed it.
It could still report such a head in `status` and `audit` without stopping the cluster.

**Expected failure.** `test_reverted_disks_are_noticed_after_a_rotation` in `tests/operations/test_authority_generations.py`.

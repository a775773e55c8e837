# A site that a restored cluster revoked counts against its attestation

**Found by** a tester of the restore fixes.

**Symptom.** With two sites: backup A, a key revocation, backup B, a restore from A, the revocation of one site, a run and a withdrawal. A restore
from B waits for the revoked site. After `finish-restore --force`, those versions, the withdrawal and the revocation are lost. Revoking the site again
instead recovers the versions.

**Cause.** [An attestation](bug-newer-backup-refuses-restored-history.md) needs a majority of B's sites, and the list that revokes one of them waits
for that majority.

**Rejected on paper.** Leaving out the sites that the unconfirmed list revokes: one site with a revoked node's keys could revoke all others and
then be the majority. Counting only the sites that have reported at `finish-restore --force` has the same flaw if the others are merely late.

No rule in the ledger can separate the two cases. Whoever holds backup A's keys and one site's credentials can restore A, revoke the other site and
return that list, which is exactly the input of the test below. Only the operator knows more, and `sites revoke` is how the ledger learns it.

**Test.** The expected failure is `only_site_of_a_restored_cluster_attests_its_history`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. A recovery counts the sites of the winning chain, not those of its backup. Test: `test_newer_backup_recovers_the_history_of_a_cluster_restored_from_before_a_revocation`.

# A site that a restored cluster revoked counts against its attestation (open)

**Found by** a tester of the restore fixes.

**Symptom.** With two sites: backup A, a key revocation, backup B, a restore from A, the revocation of one site, a run and a withdrawal. A restore
from B waits for the revoked site. After `finish-restore --force`, those versions, the withdrawal and the revocation are lost. Revoking the site again
instead recovers the versions.

**Cause.** [An attestation](bug-newer-backup-refuses-restored-history.md) needs a majority of B's sites, and the list that revokes one of them waits
for that majority.

**Rejected on paper.** Leaving out the sites that the unconfirmed list revokes: one site with a revoked node's keys could revoke all others and
then be the majority. No other fix was tried.

**Test.** The expected failure is `only_site_of_a_restored_cluster_attests_its_history`.

# A newer backup refused a restored cluster's history (newer-backup-refuses-restored-history)

Found by a tester of the unreleased 0.3.0.

**Symptom.** After backup A, a revocation, backup B, a restore from A and a run, a restore from B refused the sites' versions and did not end.
It also ignored their revocations and withdrawals.

**Cause.** B requires [its newest signing key](bug-signing-key-not-rotated.md), which the cluster restored from A never had. No signature can
tell that cluster from a revoked node that has restored its own copy of A.

**Fix.** The sites can: they refuse a revoked node, so only a site under its control returns its documents. A document that lacks a key, and is
of a later epoch than that key, now counts as its site's attestation of that epoch. Once over half of the enrolled sites have attested it, the
epoch's documents need only the earlier keys. The ledger keeps the lists until then, and the sites send their manifests again.

The epoch of the key itself is never confirmed, since honest sites often hold a list from just before a rotation. After the new epoch's first
round, only a site that the restore still awaited can attest.

**Rejected on paper.** A majority for each document: the last version or withdrawal is often at fewer sites.

**Tests.** `crates/ledger/tests/ledger/second_restore.rs`, `test_newer_backup_recovers_the_history_of_a_cluster_restored_from_before_a_revocation`.

**Cost.** A new command and table. Within a confirmed epoch, the second restore accepts a forgery with A's keys, as the first did.

**Left open in 0.3.0.** An epoch that at most half of the sites have seen is still refused. It has completed no round, but can hold a withdrawal or revocation.
The expected failure is `newer_backup_recovers_a_revocation_that_half_of_the_sites_saw`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. Every backup verifies every epoch through the root, so attestations are gone. Tests: `later_epoch_wins_over_a_longer_backup_which_adds_only_restrictions` and `test_newer_backup_recovers_the_history_of_a_cluster_restored_from_before_a_revocation`.

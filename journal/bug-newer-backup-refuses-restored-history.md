# A newer backup refuses a restored cluster's history (newer-backup-refuses-restored-history, open)

Found by a tester of the unreleased 0.3.0.

**Symptom.** After backup A, a revocation, backup B, a restore from A and a run, a restore from B refuses the sites' versions and does not end.
By the code, it also ignores their revocations and withdrawals.

**Cause.** B requires [its newest signing key](bug-signing-key-not-rotated.md), which the cluster restored from A never had.

**Why it is open.** B's ledger receives the same bytes from a site in these histories, since A holds all that the restored cluster knows:

1. The operator restores A, and that cluster publishes a version, which the site verifies.
2. The revoked node restores its copy of A, and publishes a version, which a site that it controls returns.

`backup_after_a_rotation_refuses_what_the_earlier_keys_signed` requires a refusal of the second. Only the operator, or a majority of the
sites that return the same document, could tell them apart. Neither was built. Undoing the rotation would let a removed node forge versions again. docs/recovery.md says which backup to use.

**Test.** `newer_backup_accepts_the_history_of_a_cluster_restored_from_an_older_one`, which is expected to panic.

**Cost.** None.

# A newer backup refuses a restored cluster's history (newer-backup-refuses-restored-history, open)

Found by a tester of the unreleased 0.3.0.

**Symptom.** After backup A, a revocation, backup B, a restore from A and a run, a restore from B refuses the sites' versions and does not end.
By the code, it also ignores their revocations and withdrawals.

**Cause.** B requires [its newest signing key](bug-signing-key-not-rotated.md), which the cluster restored from A never had.

**Why it is open.** That cluster has the same keys as a thief of A, so only the operator can tell them apart, and there was no time for
such a command. Undoing the rotation would let a removed node forge versions again. docs/recovery.md says which backup to use.

**Test.** `newer_backup_accepts_the_history_of_a_cluster_restored_from_an_older_one`, which is expected to panic.

**Cost.** None.

# After a forced restore, a late site's withdrawal and revocations were discarded

**Found by** a tester of the unreleased 0.3.0: `forced-restore-ignores-late-withdrawal`.

**Symptom.** The only site that had seen a withdrawal and a revocation connected after `finish-restore --force`. Another
plant kept the withdrawn policy, and the revoked site was active.

**Cause.** The ledger accepted the signed list only during a restore, and the agent overwrote its copy.

**Fix.** An agent sends a list of an earlier epoch before it replaces it. The ledger accepts one at any time if it adds a
revocation, or a withdrawal or rollback that is later than the last release. Any other list causes no log entry.

**Tests:** `test_site_returns_a_withdrawal_and_a_revocation_after_a_forced_restore` and
`decisions_of_a_late_site_apply_once_and_undo_nothing_of_the_restored_cluster`.

**Cost.** One request from each site after a restore.

**Limits.** A list cannot be verified after a new signing key, and an agent of 0.2.0 sends none. If the restored cluster has
made a release, the withdrawal is not recorded, so a plant that missed it and holds its policy keeps that policy.
That is still open. The expected failure is `test_late_withdrawal_ends_a_held_policy_after_a_release_of_the_restored_cluster`.

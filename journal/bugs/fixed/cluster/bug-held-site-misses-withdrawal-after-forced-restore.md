# A held site missed a withdrawal whose number a forced restore used again

**Found by** a tester of the unreleased 0.3.0: `held-site-misses-withdrawal-after-forced-restore`. 0.2.0 has it too.

**Symptom.** A silent plant held the lost release 2. The restored cluster withdrew under number 2, and made release 3. The plant kept its policy.

**Cause.** A site saw a missed withdrawal only in ranges of release numbers, and a forced restore skips none of those.

**Fix.** Polls also list the restored cluster's withdrawals and rollbacks in [`lost_reversals`](bug-forced-restore-ignores-late-withdrawal.md),
which a site compares by time. [A later fix](bug-rollback-after-forced-restore-ends-held-policy.md) replaced that with a summary that needs no clock.

**Test.** `test_withdrawal_after_a_forced_restore_ends_a_held_release_with_its_number`.

**Cost.** In a restored cluster, a held plant that was offline loses a withdrawn policy even if its version was released again in between,
unless that is the current release. `status` does not name a plant that still runs such a policy.

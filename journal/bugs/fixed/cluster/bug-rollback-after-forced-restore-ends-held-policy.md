# After a forced restore, a late site misjudged the restored cluster's releases

**Found by** a tester of the unreleased 0.3.0: `rollback-after-forced-restore-ends-valid-held-policy`. The other cases were that tester's leads.

**Symptoms.** A plant with the lost release 4 was offline during a forced restore, which then used the numbers from 2 again.

- The cluster made releases 2 and 3, and rolled back to 2. The plant ended its held policy, although that preceded the rollback's target.
- If the lost cluster's clock had been two hours ahead, the plant ignored the restored cluster's withdrawal and its release.
- If a second restore followed the withdrawal, the plant kept its held policy.

**Cause.** The site ordered two histories by number or by time. Neither is comparable across a restore, and the poll listed only the last epoch's reversals.

**Fix.** The ledger records each epoch's first release number. For each, the poll gives the reversals that go back before it, and the versions that were
taken back since. A site notes which releases it has when it learns of a restore, and judges those with a reused number by that summary alone.
Reversals from before the first recorded restore are compared by time, since they may be of a restored cluster that was lost in turn.

**Rejected on paper.** Omitting each rollback whose target is of the restored epoch: a plant that holds the rolled-back version under a lost number would
keep it. Skipping release numbers: the fault test requires them to have no gap. An epoch in each release: nodes and agents of 0.2.0 drop it, so one release would have two forms.

**Tests.** `test_rollback_after_a_forced_restore_keeps_a_held_release_that_precedes_its_target`, `test_held_release_ends_after_a_withdrawal_between_two_forced_restores`,
`test_late_site_follows_a_restored_cluster_whose_clock_is_behind_the_lost_one`.

**Cost.** A table, and a field in the polls of a restored cluster. There, a held plant that missed a withdrawal from before the restore ends its policy even
if that version was released again, unless it is the current one.

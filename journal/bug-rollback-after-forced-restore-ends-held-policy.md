# After a forced restore, a rollback ends a held policy that it did not undo (open)

**Found by** a tester of the unreleased 0.3.0: `rollback-after-forced-restore-ends-valid-held-policy`.

**Symptom.** An offline plant held the lost release 4. The restored cluster made releases 2 and 3, rolled back to 2, and made
release 5. The plant returned to its own controller, although its release preceded the rollback's target.

**Cause.** A forced restore can use release numbers again, and `Release::undoes_release` compares the target by number.
[`lost_reversals`](bug-held-site-misses-withdrawal-after-forced-restore.md) extended that from the current rollback to earlier ones.

**Rejected on paper.** Omitting from `lost_reversals` each rollback whose target is of the restored epoch. A plant that holds
the rolled-back version under a lost number would then keep it, which is the worse error. `undone_releases` and the current
rollback would still compare numbers. A fix needs the target's time and the undone versions in each poll.

**Test.** The expected failure `test_rollback_after_a_forced_restore_keeps_a_held_release_that_precedes_its_target`.

**Cost.** The plant runs its own controller until `policy resume`.

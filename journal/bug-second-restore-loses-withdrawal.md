# A second restore lost a withdrawal that was made during the first

**Found by** a tester of the unreleased 0.3.0: `second-restore-loses-withdrawal-made-during-restore`. 0.2.0 refuses that withdrawal.

**Symptom.** The operator withdrew the release while a restore waited for a site, and then repeated the restore. The release
was current again, and that site kept its policy. Revocations were lost in the same way.

**Cause.** A site stored no signed list during a restore, since it would have replaced the lost history's.

**Fix.** It stores such lists by epoch in `restore-revocations.bin`, and returns them at the end of a later restore, as a
[late site](bug-forced-restore-ignores-late-withdrawal.md) does. The first list after a restore removes the file.

**Rejected on paper.** Returning them during the restore: the ledger keeps only the releases of the newest epoch's list, and
would lose those of the lost history.

**Test.** `test_repeated_restore_keeps_the_decisions_of_an_unfinished_one`.

**Cost.** One file during a restore. The decisions apply only once the second restore has ended. If it was forced without
every site that holds them, and the signing key has changed since, the cluster refuses them.

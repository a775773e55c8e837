# A second restore lost a withdrawal that was made during the first

**Found by** a tester of the unreleased 0.3.0: `second-restore-loses-withdrawal-made-during-restore`. 0.2.0 refuses that withdrawal.

**Symptom.** The operator withdrew the release while a restore waited for a site, and then repeated the restore. The release
was current again, and that site kept its policy. Revocations were lost in the same way.

**Cause.** A site stored no signed list during a restore, since it would have replaced the lost history's.

**Fix.** It stores such lists by epoch in `restore-revocations.bin`, and returns them in a later restore. They are marked `is_restoring`, so the
ledger applies their revocations at once, and their reversals after the lost history's releases. The first list after a restore removes the file.

**Failed attempt.** At first the sites returned them only after the restore, as a [late site](bug-forced-restore-ignores-late-withdrawal.md) does.
A second tester found two remainders:

- `second-restore-readmits-revoked-site`: the restore accepted a site that was revoked during the first, and waited for it.
- `forced-second-restore-loses-withdrawal`: after any change of keys, a forced end added a signing key before the lists arrived, and they were refused.
  A late site's second list was refused too, so it now sends the marked ones first, and those do not end its exemption.

**Tests.** `test_repeated_restore_keeps_the_decisions_of_an_unfinished_one`, `test_forced_restore_with_a_new_key_keeps_the_withdrawal_of_an_unfinished_one`.

**Cost.** One file during a restore. The withdrawal applies only once the second restore has ended.

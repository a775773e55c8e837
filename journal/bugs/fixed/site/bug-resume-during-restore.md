# `releases resume` succeeded during a restore, without effect

**Found by** a tester of the unreleased 0.3.0, as a lead. 0.2.0 has it too.

**Symptom.** The command exited with 0, and releases were held as soon as the restore ended.

**Cause.** The end of a restore starts the hold, whatever came before it.

**Fix.** The ledger refuses the command until then, as it does `releases create` and `rollback`.

**Rejected on paper.** Keeping the request for the end: the hold lets the operator check what the sites have returned, and a returned
withdrawal would lose its hold.

**Test.** `test_forced_restore_skips_the_numbers_that_silent_sites_have_seen`.

**Cost.** A script must wait for the end of the restore before it resumes releases.

# A veto did not apply on a nearly full disk

Case: `veto-blocked-by-nearly-full-disk`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With room for the supervisor's state but not for a second policy file, the vetoed policy kept advising.

**Cause.** The new file is written beside the old one, which stayed after the error.

**Fix.** If a policy that is not adopted cannot be written, the installed one is removed, and the write is repeated.

**Test.** `veto_that_cannot_be_written_still_removes_the_installed_policy`.

**Cost.** None. An adopted policy that cannot be written still leaves its predecessor.

# A connected site ignored a withdrawal while a restore waited

**Found by** a tester of the unreleased 0.3.0: `withdrawal-ignored-during-restore`, a regression of 60a146b.

**Symptom.** The restored ledger listed a withdrawal, and a site kept the policy until every other site had reported.

**Cause.** The agent ignored the release state of a restoring cluster, and the poll omitted the undone releases.

**Fix.** Both apply during a restore. An earlier state never replaces a later one, and a site still installs nothing.

**Test:** `test_site_applies_a_withdrawal_while_the_restore_waits_for_another_site`.

**Cost.** After a rollback that it missed, a plant runs its own controller until the operator resumes releases.

# The end of a recovery undid an acknowledged revocation or resumption

Case: `recovery-undoes-acknowledged-site-status`. **Found by** a tester of recorded histories.

**Symptom.** A `sites revoke` or `sites resume` during a recovery exited with 0, and had no effect afterwards.

**Cause.** A change to the status that the backup had wrote no registry entry, so the returned one replaced it.

**Fix.** Every change during a recovery is recorded, and applies on top of the returned entry. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `change_during_a_recovery_has_the_effect_that_it_would_have_after_the_lost_history`.

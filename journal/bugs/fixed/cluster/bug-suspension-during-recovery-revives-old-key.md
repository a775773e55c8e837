# A suspension during a recovery made a revoked key valid again

Case: `suspension-during-recovery-revives-old-key`. **Found by** a tester of recorded histories.

**Symptom.** The site had a new key since the backup. After a suspension during the recovery, the revoked key was served and the new one refused.

**Cause.** The change wrote a whole registry entry with the backup's key, which outranked every returned one.

**Fix.** The ledger records whether a change has set the status or the key, and takes the rest from the returned entry. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `change_during_a_recovery_has_the_effect_that_it_would_have_after_the_lost_history`.

**Cost.** One table of ledger version 6.

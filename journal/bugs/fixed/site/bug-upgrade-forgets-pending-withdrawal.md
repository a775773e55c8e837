# An upgrade forgot a withdrawal that only memory held

Case: `upgrade-forgets-pending-withdrawal`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** A plant's withdrawal under 0.4.0, made with an unwritable disk and no cluster, ended with the upgrade.

**Cause.** The hold file in `/dev/shm` got a new name, and the earlier one was not read.

**Fix.** An unconfirmed hold in the earlier file applies if no newer file exists.

**Test.** `unconfirmed_withdrawal_that_release_0_4_0_keeps_in_memory_applies_until_the_next_command`.

# A trial recorded blocks in which a failed save declined every step

Case: `full-disk-records-policy-blocks`. **Found by** a tester of the [late mount's fix](bug-late-mount-erases-trial-state.md). Release 0.2.0 has it too.

**Symptom.** With the states' disk full, 0 of 240 steps got setpoints, yet the record grew from 4 to 15 blocks.

**Cause.** The live advisor replaced the decision after the trial and the supervisor had recorded it.

**Fix.** It revokes that decision, and each further one until a save succeeds.

**Test.** `a_trial_records_no_block_while_its_states_cannot_be_stored`.

**Cost.** `advise --live` keeps a checkpoint only once a save has failed, since each copies the states of all series. So the first declined step stays on record there, with its block.

**Second fix (failed-save-drops-baseline-blocks).** Found by a tester of the second fix to the stored states. At first the revocation also suspended the trial until the next advice, as after a failed
write to the plant. With a disk that was full for two steps at each block's start, 12 of 12 policy blocks were on record, but 0 of 12 baseline blocks. A failed save now starts no
suspension: unlike a write to the plant, a save fails in both kinds of block. The test is `a_failed_save_at_the_start_of_each_block_drops_no_block`.

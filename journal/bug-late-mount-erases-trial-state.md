# `control` that started before its disk was mounted overwrote the trial's state

Case: `late-mount-erases-trial-state`. **Found by** a tester of the site agent and connectors. Release 0.2.0 has it too.

**Symptom.** The trial's record went from 52 blocks to 1, and the policy acted during a stored fallback.

**Cause.** The holder of the states' lock read them once, and assumed that nobody else could replace the files.

**Fix.** Before each row and each save, the holder merges any state file that it has neither read nor written, and takes the lock again if that file
has changed. Blocks, advised periods and fallbacks are united. The budgets are those of the newer state, unless only the stored one has given advice.

**Rejected.** Reading the files as after a restart would let an earlier copy erase a running trial. Exiting would stop a plant without a service manager.

**Tests.** `a_disk_that_is_mounted_late_keeps_its_trial_its_fallback_and_its_lock` and `a_disk_that_is_mounted_late_keeps_its_trust_region`.
`earlier_copies_of_the_states_take_nothing_from_a_running_trial` guards the merge.

**Cost.** Four file status calls for each row and each save. Rows that `control` recorded before the mount stay hidden under the mount point.

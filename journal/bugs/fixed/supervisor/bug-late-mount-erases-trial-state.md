# `control` that started before its disk was mounted overwrote the trial's state

Case: `late-mount-erases-trial-state`. **Found by** a tester of the site agent and connectors. Release 0.2.0 has it too.

**Symptom.** The trial's record went from 52 blocks to 1, and the policy acted during a stored fallback.

**Cause.** The holder of the states' lock read them once, and assumed that nobody else could replace the files.

**Fix.** Before each row and each save, the holder merges any state file that it has neither read nor written, and takes the lock again if that file
has changed. Blocks, advised periods and fallbacks are united. The rest is that of the newer state, unless only the stored one has given advice.

**Rejected.** Reading the files as after a restart would let an earlier copy erase a running trial. Exiting would stop a plant without a service manager.

**Tests.** `a_disk_that_is_mounted_late_keeps_its_trial_its_fallback_and_its_lock` and `a_disk_that_is_mounted_late_keeps_its_trust_region`.
`earlier_copies_of_the_states_take_nothing_from_a_running_trial` guards the merge.

**Cost.** Four file status calls for each row and each save. The rows that `control` recorded before the mount have [their own fix](../site/bug-late-mount-overwrites-pending-row.md).

## What the tester of this fix found

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `earlier-copy-erases-new-trial` (new with the fix) | A backup with other `block_hours` took the record from 9 blocks to 3, and ended the advice | The stored schedule always won | The configured schedule wins. The other file is renamed to `policy.trial.<Unix milliseconds>.json`, since it may be the only copy |
| `moved-trial-file-returns` | After the logged remedy and a restart, 0 of 200 steps got setpoints | `control` stored the refused trial again | A trial that the config and the policy have not accepted only mirrors its file. A new one starts without a restart |
| `late-mount-accepts-frozen-sensor` | 100 of 100 steps got setpoints on a frozen sensor | The stored sensor history never reached the reader | Each sensor continues from the state that covers more steps, unless that ends a fault |
| `late-mount-refills-budget` | The spent fraction went from 0.225 to 0 | An earlier copy under the mount point became the newer state with its first row | If the discarded state has advice that the kept one lacks, each budget takes the larger spending |

From reading the code, the tester also expected a lasting error from the lock's handle after an NFS or FUSE remount. A handle without metadata now counts as no lock. That has no test.

**Tests.** `a_trial_with_other_blocks_can_be_moved_away_and_does_not_replace_the_new_one`, `a_disk_that_is_mounted_late_keeps_a_frozen_sensor` and
`a_disk_that_is_mounted_late_over_an_earlier_copy_refills_no_budget`.

**Not merged.** The list of columns that have ever reported, since an earlier copy would make a removed optional sensor missing for good. So after a late mount,
`advise --live` takes an optional sensor that failed before the reboot for an absent one. `control` declines any failed read.

## A restart in the step after the mount

Case: `restart-after-late-mount-accepts-frozen-sensor`. **Found by** a tester of the second fix.

**Symptom.** After a restart of `control` exactly one step after the mount, 200 of 200 steps got setpoints on a frozen sensor.

**Cause.** `control` copied the sensor history into `pending-row.json` before the decision merged the stored one, and a restart continues from that copy.

**Fix.** It merges before it takes the copy. That costs four more file status calls a step. A mount between that merge and the decision's still leaves one unmerged copy.

**Test.** `restart_in_the_step_after_a_late_mount_keeps_a_frozen_sensor`.

# A late data disk lost the pending row and its violation (partly open)

Case: `late-mount-overwrites-pending-row`. **Found by** a tester of the site's programs. Release 0.2.0 stored no violation in the pending row.

**Symptom.** A constraint was violated between two steps, the machine rebooted, and `control` started before its disk was mounted. The policy acted in all
12 steps of the fallback, and the violated step never reached `recorded/`.

**Cause.** The recorder read `pending-row.json` once, and overwrote the file that had appeared since. The [earlier fix](bug-late-mount-erases-trial-state.md)
covered only the supervisor's and the trial's states.

**Fix.** Before each decision and each save, `control` reads the file. A row other than its own is appended unless the log has its timestamp, and its violation
then goes to the next decision. A row that the log has is from an earlier copy, and its violation has had its fallback.

**Rejected.** Continuing from the stored row, as after a restart, is impossible once the process has started a row of its own. So the stored row is always
recorded with its setpoints and reward `unavailable`.

**Tests.** `late_mount_keeps_the_pending_row_and_its_violation`. `earlier_or_partial_copy_of_the_pending_row_repeats_no_row_and_no_fallback` guards against duplicates.

**Cost.** Two reads of the file per step. If steps passed before the mount, the fallback starts that much later and still lasts 12 steps.

**Still open.** `control/lock` stays under the mount point until a restart, so only the heartbeat and a trial's lock detect a second `control` until then.
The rows that were appended to `recorded/` before the mount stay hidden there too, and never reach the disk's log. No fix was attempted.

**Expected failures.** `late_mount_keeps_the_lock_against_a_second_service` and `late_mount_keeps_the_rows_that_were_recorded_before_it`.

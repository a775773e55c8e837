# A late data disk lost the pending row and its violation

**Fixed** for enrolled sites with the [state file](../../../decisions/site/site-lease.md): `control` waits for it, so it writes nothing under a mount point, and
starts again if its directory is replaced. The code that copied hidden rows is deleted. A site without credentials has no state file, and its first start cannot be
told from an empty mount point, so its rows from before a mount now always stay there. The test is
`enrolled_site_writes_nothing_before_a_late_mount_and_continues_the_disks_pending_row`. The rest of this entry describes release 0.3.0.

Case: `late-mount-overwrites-pending-row`. **Found by** a tester of the site's programs. Release 0.2.0 stored no violation in the pending row.

**Symptom.** A constraint was violated between two steps, the machine rebooted, and `control` started before its disk was mounted. The policy acted in all
12 steps of the fallback, and the violated step never reached `recorded/`.

**Cause.** The recorder read `pending-row.json` once, and overwrote the file that had appeared since. The [earlier fix](../supervisor/bug-late-mount-erases-trial-state.md)
covered only the supervisor's and the trial's states.

**Fix.** Before each decision and each save, `control` reads the file. A row other than its own is appended unless the log has its timestamp, and its violation
then goes to the next decision. A row that the log has is from an earlier copy, and its violation has had its fallback.

**Rejected.** Continuing from the stored row, as after a restart, is impossible once the process has started a row of its own. So the stored row is always
recorded with its setpoints and reward `unavailable`.

**Tests.** `late_mount_keeps_the_pending_row_and_its_violation`. `earlier_or_partial_copy_of_the_pending_row_repeats_no_row_and_no_fallback` guards against duplicates.

**Cost.** Two reads of the file per step. If steps passed before the mount, the fallback starts that much later and still lasts 12 steps.

## The lock and the rows under the mount point

**Symptom.** After the mount a second `control` could start, and the rows recorded until then never reached the disk's log.

**Cause.** The lock was taken once, and nothing looked at the directory that the mount had hidden.

**Fix.** Before each poll's decision, each reconnection and its exit, the service locks the file that `control/lock` now leads to, and ends if another holds it.
It keeps `recorded/` open, so it can still read the hidden files, and appends each row whose timestamp the disk lacks. A hidden row from before both the disk's pending row and
this process is skipped, since it may have been deleted from the disk on purpose. Nothing under the mount point is deleted. At its exit the service appends a hidden pending row too.

A directory counts as hidden if its path leads elsewhere while its link in `/proc/self/fd` is unchanged. A rename, a deletion or an unmount changes that link, so rows that an engineer
moved away do not return.

**Tests.** `late_mount_keeps_the_lock_against_a_second_service`, `late_mount_keeps_the_rows_that_were_recorded_before_it`, `second_late_mount_repeats_no_row_and_restores_no_deleted_one` and
`rows_that_were_moved_away_do_not_return`. As an expected failure, the second one deleted the mount point's files, which no mount does. It now redirects a symbolic link, and has eight cases.
With `mount --bind` under the real program, no row was lost: on a used disk, on a new one, on `recorded/` alone, and with SIGTERM one poll later.

**Cost.** Four file status calls for each poll. The disk's pending row can follow the copied rows in its file. Import sorts them.

**A step that is recorded twice (`late-mount-repeats-step`), found by the tester of this fix.** A stop, a restart and the mount within one step leave two rows with its timestamp, also before the fix.
The earlier lacks the setpoints and the reward, and import uses the later of two such rows. Skipping the later row would lose the reward, so both stay.

**Still open.** If the service ends before the mount or before its next poll, its rows stay hidden, since no unprivileged process can reach them afterwards. `mount --bind` of the parent
file system shows them. The expected failure is `late_mount_keeps_the_rows_of_a_service_that_ended_before_it`.

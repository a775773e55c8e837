# A partly written site.toml lifted the limits

Case: `partial-config-lifts-limits`. **Found by** a tester of the site agent and connectors. [Reloading the limits](../supervisor/bug-edited-limits-ignored.md) caused it.

**Symptom.** During a save in place, `control` wrote 84.5 with `min = 92`.

**Cause.** The start of a file can be valid TOML, and only an empty file counted as incomplete.

**Fix.** A file with other limits gives no setpoints if it is the start of the earlier text, or lacks both a bound and the earlier last line.

**Failed attempt (deleted-override-keeps-wider-bound).** Every missing bound stayed in force. A tester of that fix deleted an override that was wider than
the task's bound, and `control` kept acting beyond the task's.

A second tester deleted a trailing comment, after which no bound could be deleted (`deleted-comment-blocks-limit-edit`). Every accepted text now counts as the earlier one.

**Second fix.** Two cases still looked complete: a file that was edited and cut inside its last number, and one that was cut when a process started. The first has lost the final line break
of the earlier text, which now counts as a missing end. For the second, and for any other save in progress, the kernel knows: it refuses a read lease while a process has the file open for writing.
No setpoint is given until it is closed.

**Rejected.** Waiting until the file has been unchanged for a while: it delays every edit, and no delay covers a stalled save. Requiring a final line break: Notepad writes none.

**Limit.** At a start, a file that a dead writer left cut at the end of a line has the same bytes as one whose last lines the engineer has deleted. The lease needs the file's owner or root, and a local disk.

**Tests.** `edited_file_that_is_cut_inside_its_last_number_changes_no_limit`, `process_that_starts_during_a_save_gives_no_setpoint_before_its_end`,
`no_part_of_a_file_changes_a_limit` and `a_bound_is_deleted_only_if_the_file_keeps_its_end`. `test_edited_limits_apply_to_the_next_row` required that a
file without its last line lifts the limit, which is this bug. It now requires the error there, and that deleting an earlier line lifts the limit.

**Cost.** Deleting a bound on the file's last line returns control until a restart.

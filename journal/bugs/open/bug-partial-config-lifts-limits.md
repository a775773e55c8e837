# A partly written site.toml lifted the limits (partly open)

**Known issue (harm to a plant).** A `site.toml` that is read in mid-save can look complete if it is cut inside its last number,
or when `advise` or `control` starts. Save it by renaming.

Case: `partial-config-lifts-limits`. **Found by** a tester of the site agent and connectors. [Reloading the limits](../fixed/supervisor/bug-edited-limits-ignored.md) caused it.

**Symptom.** During a save in place, `control` wrote 84.5 with `min = 92`.

**Cause.** The start of a file can be valid TOML, and only an empty file counted as incomplete.

**Fix.** A file with other limits gives no setpoints if it is the start of the earlier text, or lacks both a bound and the earlier last line.

**Failed attempt (deleted-override-keeps-wider-bound).** Every missing bound stayed in force. A tester of that fix deleted an override that was wider than
the task's bound, and `control` kept acting beyond the task's.

A second tester deleted a trailing comment, after which no bound could be deleted (`deleted-comment-blocks-limit-edit`). Every accepted text now counts as the earlier one.

**Limit.** A file that is both edited and cut inside its last number, or cut when a process starts, looks complete.

**Tests.** `no_part_of_a_file_changes_a_limit` and `a_bound_is_deleted_only_if_the_file_keeps_its_end`. `test_edited_limits_apply_to_the_next_row` required that a
file without its last line lifts the limit, which is this bug. It now requires the error there, and that deleting an earlier line lifts the limit.

**Cost.** Deleting a bound on the file's last line returns control until a restart.

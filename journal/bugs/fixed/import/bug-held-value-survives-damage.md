# A held setpoint outlived a damaged line or a lost export

Case: `held-value-survives-damage`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** A setpoint was stored on change. Its change from 70 to 90 was in a truncated line, a corrupt archive or a missing export, and the later
1,499, 999 and 999 transitions were kept with 70.

**Cause.** A skipped row left no mark in the table, and holding continued across any gap.

**Fix.** A `LostUpdate` makes a held value invalid until its next reading, so the report counts the dropped transitions. One comes from each row that is
skipped for damage, a nonexistent local time or an empty series, for the tags and series that its intact cells leave possible. It has the row's time, or that
of the adjacent lines. A gap in the required columns gives one for every field, if it exceeds an hour, three steps and their shortest hold.

**Rejected.** Ending all holds at any skipped line or gap would drop weeks of rows for a footer or a logger's restart.

**Tests.** `crates/import/tests/import/lost_updates.rs`.

**Cost.** After a long outage, or a line that is cut before its tag, rows are dropped until the setpoint is stored again, even if it did not change.
The step of a damaged row is no longer filled from the row before. Live feeds [followed later](../../../decisions/import/faults-in-live-feeds.md).

**A missing file of a regular export** passed if it was shorter than an hour, or held only setpoints beside one sensor file. `list_missing_periods` now finds the interval at
which a field's files start, and a skipped one ends the hold. Tests: `a_missing_setpoint_file_ends_a_hold_although_one_sensor_file_spans_it`,
`a_corrupt_file_of_a_daily_export_ends_a_hold_for_its_day`, `a_missing_file_of_a_half_hourly_export_ends_a_hold`. The control is
`an_export_that_is_complete_without_a_file_for_each_day_ends_no_hold`.

**Regression** (`complete-on-change-export-loses-rows`, found by a tester of the import fixes). The first version, 1033a8d, took any file's first row as the start of its period. In an export
of only changes, that row is just the first change, and a day without one may have no file. Two complete logs of 34,559 transitions kept 31,582 and 26,643. Now a file's first row counts only
if the file has a field that is stored at each step, or if these two files and 90% of the others start whole periods apart. Both logs keep every transition.
Test: `a_late_first_change_or_a_day_without_a_change_is_no_missing_file`.

**Cost.** A setpoint that changes at exactly the same time on most days, with no file on the others, looks like an export that lacks those files. Without periodic values, the hold therefore
ends only if the next file restores it, and such a day is dropped and counted. A file with only a header may stand for any period, so the rule does not apply to a log that has one.

**A corrupt file** of only held tags was skipped whole, although its decodable rows name the tag and the time. `corrupt_files.rs` reads such a file again into a separate table, up to the
error, and each reading of a held field there is a lost update. Tests: `a_corrupt_file_of_only_a_held_tag_ends_its_hold` and `a_corrupt_archive_ends_only_the_holds_that_its_decodable_rows_update`.
The control is `a_corrupt_copy_of_an_intact_file_ends_no_hold`.

**Cost.** With held values, an unreadable file is opened twice. A garbled time can end a hold too: beside an intact copy, 1 of 366 bit flips cost 16 transitions, and none of 366 truncations cost any.

**What remained.** Without a regular export, a gap of at most an hour looks like a logger's restart, and the period of a lost or undecodable part of a file of only held tags is unknown.
A missing file of only changes at varying times cannot be told from a period without a change. The expected failures were
`an_update_in_the_undecodable_part_of_a_file_ends_a_hold`, `a_missing_export_of_under_an_hour_ends_a_hold` and `a_missing_file_of_changes_at_varying_times_ends_a_hold`.
The last has the same kind of input as `a_late_first_change_or_a_day_without_a_change_is_no_missing_file`, so a fix needs more than the rows, such as a declared export period.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A hold ends after a gap of four steps, and in each `export_period` without a file. A file with an undecodable part that may update a held value is refused. `a_missing_export_of_under_an_hour_ends_a_hold`, `an_undecodable_file_that_may_update_a_held_value_is_refused` and, with a declared period, `a_missing_file_of_changes_at_varying_times_ends_a_hold` show it.

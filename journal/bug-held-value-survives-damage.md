# A held setpoint outlived a damaged line or a lost export (partly open)

Case: `held-value-survives-damage`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** A setpoint was stored on change. Its change from 70 to 90 was in a truncated line, a corrupt archive or a missing export, and the later
1,499, 999 and 999 transitions were kept with 70.

**Cause.** A skipped row left no mark in the table, and holding continued across any gap.

**Fix.** A `LostUpdate` makes a held value invalid until its next reading, so the report counts the dropped transitions. One comes from each row that is
skipped for damage, a nonexistent local time or an empty series, for the tags and series that its intact cells leave possible. It has the row's time, or that
of the adjacent lines. A gap in the required columns gives one for every field, if it exceeds an hour, three steps and their shortest hold.

**Rejected.** Ending all holds at any skipped line or gap would drop weeks of rows for a footer or a logger's restart.

**Tests.** `crates/task/tests/import/lost_updates.rs`.

**Cost.** After a long outage, or a line that is cut before its tag, rows are dropped until the setpoint is stored again, even if it did not change.
The step of a damaged row is no longer filled from the row before. Live feeds hold as before.

**Open.** An update is still missed in a shorter gap, and in a lost file of only held tags, which leaves no gap and whose period is unknown. No fix was tried.
A missing file of setpoints is not noticed either if one sensor file spans it. The expected failures are `a_corrupt_file_of_only_a_held_tag_ends_its_hold`,
`a_missing_export_of_under_an_hour_ends_a_hold` and `a_missing_setpoint_file_ends_a_hold_although_one_sensor_file_spans_it`.

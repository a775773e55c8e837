# Gaps ended the wrong held values

Cases: `nightly-stop-ends-held-values`, `held-value-set-before-lost-export-survives`, and the autumn hour of `known-empty-rows-end-held-values`.
**Found by** the tester of 3633475, which caused the first and the last.

**Symptom.** A nightly stop of four hours kept 57 of 570 transitions, and a skipped autumn hour ended every hold. A setpoint from 23:30, after the last
hourly sensor row, outlived the next day's missing export in 191 transitions.

**Cause.** Every long gap counted as a lost export, and was dated at the last sensor row.

**Fix.** A gap that recurs on three consecutive days or weeks ends no hold, and the repeated hour does not count towards a gap. A gap starts when the next row is due.

**Rejected.** Dating the loss at the gap's end would drop a setpoint that was logged during a sensor outage.

**Tests.** `a_recurring_stop_ends_no_hold_unless_an_export_is_missing_too`, `an_autumn_hour_that_is_logged_once_ends_no_hold`,
`a_missing_export_ends_a_hold_that_began_after_the_last_sensor_row`.

**Cost.** An update is missed if the exports of the same weekday are lost in three consecutive weeks, or if it was not logged during a scheduled stop.
Those files equal the files of a plant that stops on that weekday. The expected failure was `missing_exports_of_the_same_weekday_end_a_hold`.

**An irregular sensor outage** still ended the holds if the setpoints had their own, complete file, because the table did not say which file held which tag.
`FileCoverage` does. A tag whose files hold none of the interrupted columns keeps its value, unless both exports are divided at the gap, as when a period is missing from both.
Tests: `a_sensor_outage_ends_no_hold_of_a_complete_setpoint_file`, `a_gap_ends_a_hold_from_separate_files_only_if_both_exports_are_divided_there`.

**Kept.** If the setpoint's own file is silent in all frequent required columns, its hold ends. An update may be lost there, so the transitions are dropped and counted.
Empty rows or optional tags in the gap are no evidence against that: resampling or joining a weather file adds them to a lost export too.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A gap between two files that could hold a third is never proposed as a stop, and `stop_seconds` can be declared. `missing_exports_of_the_same_weekday_end_a_hold` passes.

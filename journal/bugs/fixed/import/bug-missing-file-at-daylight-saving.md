# A missing file of held values goes unnoticed in an export that follows local time

**Found by** a tester of the fixes to reports and import. A regression of 34939f3; 0.2.0 notices no missing file.

**Symptom.** Setpoint files start at local midnight with the current value, and one is missing. The previous setpoint is paired with that period's transitions, and nothing is reported.
With daily files, this affects the day on which daylight saving time changes and the next. With monthly files, under 20 weekly ones around a change, or first rows that are 0 to 10 s late, it affects any file.

**Cause.** `is_whole_period` in `list_missing_periods` takes the distance between the files' starts in UTC, within the tolerance of a step.

**Fix.** Two files that start in the first minute after midnight in `time_zone` are whole periods apart too, and the first one's period ends by the local calendar. All seven of the tester's logs
now lose exactly the missing period.

**Other local times,** such as a gas day's 06:00, were still compared in UTC, so that one missing file was noticed in winter and not beside the change. Now any two files that start at the same
local time, within the tolerance, follow the local calendar, and a month may start on any day. Test: `a_missing_file_ends_a_hold_in_an_export_that_starts_at_another_local_time`.

**Tests.** `a_missing_daily_file_at_a_change_of_daylight_saving_time_ends_a_hold` and `a_missing_monthly_file_ends_a_hold_for_exactly_its_month`.

**Cost.** A complete export of changes at a fixed local time [loses each period without a change](bug-complete-monthly-export-loses-rows.md).

**What remained.** Files of under a day, and those of a log without `time_zone`, are still compared in UTC, and only first rows at midnight may be late beyond the tolerance. The others are files of changes at varying times to this rule, for which
the expected failure was `a_missing_file_of_changes_at_varying_times_ends_a_hold`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). `export_period` and `export_start` name each file's period by the calendar. They are proposed where the files show them, and can be declared otherwise, as in `a_missing_file_of_changes_at_varying_times_ends_a_hold`.

# A complete export of monthly changes loses each month without a change

Case: `complete-monthly-export-loses-rows`. **Found by** a tester of the fixes to sensors and import. A regression of 284ea24; 0.2.0 keeps these rows, and notices no missing file.

**Symptom.** A price changes at local midnight on the first of 10 of 12 months, with one file for each change. Import keeps 87,837 of 105,407 transitions, and gave no warning.
The same holds for daily and weekly changes that are stamped in the first minute of a day in `time_zone`, or at any fixed local time.

**Cause.** `find_calendar_end` makes these files a regular export, so a month without a change is a missing file.

**Why the rows stay dropped.** An export that starts each month with the current price, and has lost two files, has the same files byte for byte. Keeping the rows would pair those months with
a wrong price ([the earlier bug](bug-missing-file-at-daylight-saving.md)), which is worse than training on fewer rows. A repeated value would prove a periodic export, but requiring one
would miss the lost file of any value that changes in each period. A fix needs more than the rows, such as a declared export period.

**Mitigation.** A warning of the kind `missing_file` names the columns and the periods. With the export's rows in one file, all transitions are kept.

**Tests.** `the_period_of_a_missing_file_is_reported`, and the expected failure `a_complete_export_of_monthly_changes_keeps_a_month_without_a_change`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). `export_period = "none"`, which the warning names, keeps the rows. `a_complete_export_of_monthly_changes_keeps_a_month_without_a_change` passes with it.

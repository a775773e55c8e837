# Relative seconds were read as spreadsheet days

**Found by** a tester of the unreleased 0.3.0.

**Symptom.** A live feed that started at second 43200 had its first row dated 2018.

**Cause.** The [fix for spreadsheet days](../supervisor/bug-live-spreadsheet-days.md) took any first number from 30,000 to 80,000 for a day.

**Fix.** A multiple of `step_seconds` counts as seconds.

**Test.** `relative_seconds_on_the_grid_are_no_spreadsheet_days`.

**Cost.** One number cannot settle the unit. Without `timestamp_unit`, the first row is still misdated for seconds in that range that are off the
grid, and for a midnight whose day number is a multiple of the step.

**What remained.** A row is answered before the next is read, and 43210 is both a second of an episode and a day of 2018. Later rows are right. The expected failure was
`the_first_numeric_timestamp_has_the_unit_of_the_later_ones`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). Such a first line is declined, and names `timestamp_unit`. `a_first_timestamp_that_may_be_seconds_or_days_is_declined_unless_its_unit_is_declared` shows it.

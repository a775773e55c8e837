# A missing file of held values goes unnoticed in an export that follows local time (open)

**Found by** a tester of the fixes to reports and import. A regression of 34939f3; 0.2.0 notices no missing file.

**Symptom.** Setpoint files start at local midnight with the current value, and one is missing. The previous setpoint is paired with that period's transitions, and nothing is reported.
With daily files, this affects the day on which daylight saving time changes and the next. With monthly files, under 20 weekly ones around a change, or first rows that are 0 to 10 s late, it affects any file.

**Cause.** `is_whole_period` in `list_missing_periods` takes the distance between the files' starts in UTC, within the tolerance of a step.

**Fix.** None was tried. Accepting whole days in local time, or a wider tolerance, would also match more complete exports of only changes that omit an empty file, and drop their rows.
34939f3 repaired such a loss (`bug-held-value-survives-damage.md`). The first candidate is to accept only starts at midnight in `time_zone`.

**Test.** The expected failure `a_missing_daily_file_at_a_change_of_daylight_saving_time_ends_a_hold`.

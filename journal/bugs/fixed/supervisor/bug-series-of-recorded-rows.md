# Recorded rows got another series than the log

Cases: `empty-series-drops-recorded-rows`, `series-from-file-name-mismatch`. **Found by** a tester of release 0.2.0.

**Symptom.** With `control.series = ""`, which an error message recommends, import skipped every recorded row: 99 transitions
instead of 399. With `series_from_file_name`, 300 steps gave 597 transitions, and `savings` found too few baseline blocks after 20
trial days.

**Cause.** `control` and live rows use the empty series. Import skipped a row with an empty series cell, and named the historian's
series after its file.

**Fix.** An empty cell in a recorded file is the empty series. With `series_from_file_name`, such rows continue `control.series`, or else
the only series (`find_live_series`). If the task has no series column, the imported log gives that series the empty name, under which
trials and supervisors are stored. So rows and trials from before the fix are found too.

**Test.** `recorded_rows_with_an_empty_series_continue_an_export_without_one`,
`recorded_and_live_rows_continue_the_series_of_the_only_file`, `control_series_selects_one_of_several_files`.

**Cost.** With several file-named series, `control` and a trial do not start until `control.series` says which one they continue.

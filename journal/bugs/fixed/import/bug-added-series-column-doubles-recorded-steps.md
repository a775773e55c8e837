# A new series column doubled the recorded steps

Case: `added-series-column-doubles-recorded-steps`. **Found by** a tester of the clients and connectors.

**Symptom.** 576 steps gave 862 transitions in two series.

**Cause.** `control.series` named the earlier recorded rows only with `series_from_file_name`.

**Fix.** It also does under a task with a series column.

**Test.** `rows_that_were_recorded_without_a_series_column_continue_the_live_series`.

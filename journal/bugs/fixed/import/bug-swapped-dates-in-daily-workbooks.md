# Swapped dates were accepted in a workbook per day

Case: `swapped-dates-in-daily-workbooks`. **Found by** the tester of fbedf45. Release 0.2.0 has it too.

**Symptom.** February's 29 workbooks were dated 2 January to 2 December.

**Cause.** `SwapEvidence` covered one file, and one date is no evidence.

**Fix.** The evidence of all sheets is also merged. The log is refused if it has text dates, and the swapped reading fills over three quarters of its period.

**Tests.** `test_swapped_dates_in_daily_workbooks_are_refused`; `test_correct_workbooks_of_separate_periods_may_differ_in_date_format` is the control.

**A log of only the days 1 to 12** still passed if it had a sheet per day or lacked a day. It is now refused by the same share, if it has three dates and only sheets.
Tests: `test_swapped_daily_workbooks_without_a_text_date_are_refused`; `test_monthly_workbooks_beside_another_export_are_read` is the control.

**Cost.** Workbooks that really hold only the same day, 1 to 12, of consecutive months are refused, as one such sheet already was. As CSV they are read.

**Monthly prices.** A tester found that a sheet with a price for the first of each month refused the log beside it (`monthly-price-sheet-refused`), since one sheet was judged at once.
With steps of under a day, that now needs two times within a day. Test: `test_a_sheet_of_monthly_values_beside_another_export_is_read`.

**Two workbooks, and daily values beside another export.** Two dates now suffice, as they do in one sheet. Beside files that are no sheets, the swapped dates must fill over
three quarters of the whole log's period, and those files must span as many days. Tests: `test_one_or_two_swapped_daily_workbooks_are_not_misdated`,
`test_a_swapped_sheet_of_daily_values_beside_another_export_is_not_misdated`; `test_a_year_of_monthly_values_beside_an_export_of_january_is_read` is the control.
The cost is that a sheet of twelve monthly prices is refused beside a log of only the first 12 to 15 days of January.

**What remained.** A log of one swapped daily workbook has the same cells as a correct one of another day, so no rule can tell them apart. That case of the first test is an expected failure.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A workbook of one date that could be swapped needs `date_order`. `test_one_or_two_swapped_daily_workbooks_are_not_misdated` passes with one day.

# Dates whose day and month a spreadsheet had swapped were imported

Case: `excel-swapped-dates-accepted`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** A month-first spreadsheet saved a day-first log of February. Import dated it 2 January to 2 December, without a warning.

**Cause.** The spreadsheet turns the days 1 to 12 into swapped date cells, and keeps the others as text. Import accepted any mix of the two.

**Fix.** `SwapEvidence` refuses a file with exactly that split, if swapping back spans no more days. A sheet without text dates is refused if
swapping makes its dates consecutive days.

**Rejected.** Refusing on the split alone also refuses correct date cells beside text. Swapping back would rest on a guess, and the original export is exact.

**Tests.** `test_dates_whose_day_and_month_a_spreadsheet_swapped_are_refused`; `test_correct_date_cells_beside_text_dates_are_read` is the control.

**Cost.** A sheet that really holds only the same day, 1 to 12, of consecutive months is refused. As CSV it is read.

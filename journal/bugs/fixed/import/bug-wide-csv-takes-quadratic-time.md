# Import time grew with the square of a file's columns

Case: `wide-csv-takes-quadratic-time`. **Found by** a tester of the guards, in 0.4.0.

**Symptom.** Four files of 20,000 columns took 26 s.

**Cause.** Each column scanned the first row for equal cells.

**Fix.** The cells are counted once.

**Test.** `columns_of_a_wide_file_cost_no_more_than_its_cells`.

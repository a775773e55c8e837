# Two meters are merged if their column has an unknown name (open)

**Known issue (wrong rows or no advice).** Import merges two meters if the rows are finer than the step and the column that tells them apart has a name such as `asset`. It also
merges the files of two tags whose names differ only by a serial number that looks like a date.

**Steps.** Import five-minute rows of two meters at a step of 900 s, with their column named `asset` or `devEUI`. Or import `outdoor_20011234.csv` beside `outdoor_20019876.csv`.

**Cause.** A word list names the columns that identify a source, and the fallback needs two or three readings per step. A file name's digits are stripped as a date.

**Expected failure.** None yet.

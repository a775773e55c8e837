# After a unit conversion, a row with a null conflicted with its own copy

Case: `converted-row-conflicts-with-itself`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Import refused the log, since 441.3 differs from 441.36.

**Cause.** A row that kept any cell was set aside whole, with its reading in the earlier unit.

**Fix.** Such a cell goes to the merged row. A row is set aside only if the response lacks its converted reading, and then without the numbers that the response has changed.

**Test.** `reading_of_a_converted_column_is_stored_once`.

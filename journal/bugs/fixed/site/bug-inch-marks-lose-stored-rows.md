# Two inch marks joined the rows between them

Case: `inch-marks-lose-stored-rows`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Stored rows between two unquoted cells with an inch mark vanished when the source no longer had them.

**Cause.** Any quote opened a quoted cell, so those rows were one record, which the response replaced.

**Fix.** A quote after a word or a number opens no cell.

**Test.** `rows_between_two_inch_marks_stay`.

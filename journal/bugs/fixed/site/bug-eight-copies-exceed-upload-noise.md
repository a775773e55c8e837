# Eight copies of a row exceeded an upload's noise

Case: `eight-copies-exceed-upload-noise`. **Found by** a tester of the site's programs.

**Symptom.** 44 observations each added 8 copies of one bit of a setpoint to a cover. Their means gave the setpoints exactly.

**Cause.** The noise was one width for each sum, however many copies and columns a task had.

**Fix.** The noise of a selective column grows with the Euclidean norm of the copies in all such columns. See the [decision](../../../decisions/site/row-disclosure.md).

**Test.** `test_means_do_not_give_the_bits_of_a_copied_row`.

**Cost.** With four such columns of one row each, their noise is four times as large. The templates have none.

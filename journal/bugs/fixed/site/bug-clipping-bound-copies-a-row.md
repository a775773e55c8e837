# The clipping bound was one row's value

Case: `clipping-bound-copies-a-row`. **Found by** a tester of the site's programs.

**Symptom.** A cover of 15 rows made a selected row the 16th highest, and the column's spread gave 8 of 8 setpoints exactly.

**Cause.** The bound was the value at a fixed rank, and the cover was clipped to it.

**Fix.** The rank is secret, and a range counts only if the next ranks have a similar one. See the [decision](../../../decisions/site/row-disclosure.md).

**Test.** `no_rank_lets_one_row_decide_a_columns_range`.

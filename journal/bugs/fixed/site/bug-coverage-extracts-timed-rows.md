# An upload's coverage gave setpoints at chosen times

Case: `coverage-extracts-timed-rows`. **Found by** a tester of the site's programs.

**Symptom.** `running` selected a day, and 48 observations each made one digit of one row their maximum. The tensor `coverage` gave those setpoints exactly.

**Cause.** The coverage of a short log is its rounded extremes, and a cover of 24 rows kept the selected row within the clipping range.

**Fix.** The coverage of a selective observation is a range at a secret rank, with secret margins. See the [decision](../../../decisions/site/row-disclosure.md).

**Test.** `test_coverage_does_not_give_setpoints_at_chosen_times`, `no_rank_lets_one_row_decide_a_columns_range`.

**Cost.** That coverage is up to twice as wide.

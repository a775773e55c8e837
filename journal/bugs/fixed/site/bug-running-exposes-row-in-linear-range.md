# `running` made one row the bound of a linear column's coverage

Case: `running-exposes-row-in-linear-range`. **Found by** a tester of the site's programs.

**Symptom.** `running` kept the rows with a low setpoint and one selected row. The coverages of 40 shifted columns gave that row's setpoint exactly.

**Cause.** Below 1,000 rows, the coverage is the extremes on a public grid.

**Fix.** A bound that no segment of 32 rows reaches is replaced by a range at a secret rank. See the [decision](../../../decisions/site/row-disclosure.md).

**Test.** `test_coverage_does_not_give_a_row_that_running_isolates`.

**Cost.** A log of only short segments has a coverage up to twice as wide.

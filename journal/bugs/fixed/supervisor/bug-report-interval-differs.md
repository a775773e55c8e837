# `savings --output` gave another interval

Case: `report-interval-differs`. **Found by** a tester of the users' commands. Two months had 1660 EUR with -118 to 3671 without the option, and 417 to 3135 with it.

**Cause.** The report summed the months, and everything else estimated one variance for the period.

**Fix.** Every period is the sum of its calendar months, by one function. [The decision](../../../decisions/supervisor/sum-of-months.md) has the alternatives.

**Test.** `the_sum_of_the_shared_months_has_the_periods_interval`.

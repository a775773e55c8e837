# The difference from a clamped column could select a row

**Found by** a review of the [decision](../../../decisions/site/row-disclosure.md).

**Symptom.** With `clamped = 288 * day_of_year + 12 * hour_of_day` in the range 0 to 92,399.5, the same expression minus `clamped` was nonzero in one row, and needed no approval.

**Cause.** A value within 1e-5 of its range's width was clamped.

**Fix.** A value that is derived from inputs or the clock, and is within that tolerance, stays as it is, unless it is within 1e-9 of the bound. Every product of logged values is clipped too, which covers a clamped logged column.

**Test.** `difference_from_a_clamped_clock_selects_no_row`, `only_a_selective_column_loses_the_values_of_a_few_rows`.

**Cost.** A derived value may exceed its range by that tolerance.

# The mean of a unit conversion with an offset needs approval

**Known issue (wrong rows or no advice).** Sites refuse a task that averages a conversion from a much finer unit, such as `reading / 100000 - 1` from Pa to gauge bar, if it has an offset, a sum or a lower bound that is not 0 and that the input's range can cross, until each lists it in `approved_tasks`.

Case: `gauge-pressure-needs-approval`. **Found by** a tester of the fixes. 0.4.0 accepted such tasks.

**Cause.** Clamping to the column's range can change the value by over 16 units of the input, and [only a product without a sum is exempt](../../decisions/site/row-disclosure.md).

**Why it is open.** No fix was tried. With a sum, a task can move the clamping to any reading, so a wider exemption needs its own analysis of what a task then reveals. Converting the unit in each site's `[format.columns]` avoids the approval.

**Test.** `mean_of_a_unit_conversion_with_an_offset_needs_no_approval` is expected to fail.

# A polynomial that rounds made a site upload exact rows

Case: `rounding-polynomial-extracts-rows`. Found by a tester of the rules for single rows.

**Symptom.** A task made masks from `x + 1.5 * 2^52 - 1.5 * 2^52`, and copied the masked setpoints with `mean`. It needed no approval, and its upload gave 24 of 24 setpoints exactly.

**Cause.** The test for a selective expression assumed exact arithmetic.

**Fix.** An expression is also selective if rounding, underflow or the clamping to its range can distort it. See [the decision](../../../decisions/site/row-disclosure.md), also for the cost.

**Tests.** `a_polynomial_that_rounds_is_selective` and `a_column_is_selective_if_its_range_or_precision_distorts_it`.

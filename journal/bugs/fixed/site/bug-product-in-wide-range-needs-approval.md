# The mean of a product with a wide range needed approval

Case: `product-in-wide-range-needs-approval`. **Found by** a tester of the fixes. The [clamping of differences](bug-unclamped-difference-breaks-expressions.md) caused it.

**Symptom.** Sites refused `mean(heat, 12)` with `heat = (level - 400) * lag(inflow, 1) / 860` from 0 to 5000.

**Cause.** An expression that reads an observation was clamped by up to 1e-5 of its range, which exceeded 16 times its smallest coefficient.

**Fix.** It is clamped by at most that coefficient. This covers the single precision of ordinary readings, and makes no polynomial selective.

**Test.** `test_mean_of_a_heat_flow_needs_no_approval`.

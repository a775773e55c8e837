# The mean of a product copied one row past the clipping

Case: `mean-of-a-product-copies-a-row`. **Found by** a tester of the fixes.

**Symptom.** `mean(change * lag(inflow, 1), 8000)` of a switch that changed once gave that row's setpoint.

**Cause.** The 8,000 rows with its value counted as a common range.

**Fix.** Import clips a product before a mean of over 8 steps reads it. More noise would not cover the coverage, and approval would include `mean(flow * difference, 12)`.

**Test.** `mean_of_a_product_copies_no_single_row`.

**Cost.** After a rare outlier of such a product, the imported mean differs from the live one.

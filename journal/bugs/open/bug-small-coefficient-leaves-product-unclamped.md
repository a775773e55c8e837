# The square root of a product of 0 drops its rows

**Known issue (wrong rows or no advice).** A derived product of large readings, such as pressures in Pa, can stay slightly below its `min` of 0 where it should be 0. Its square root then drops the row.

Case: `small-coefficient-leaves-product-unclamped`. **Found by** a tester of the fixes. It is a regression from f9c64686; 0.4.0 keeps those rows.

**Cause.** `get_max_clamping` clamps by at most the smallest coefficient, but a product multiplies the single-precision error by its other factor.

**Why it is open.** No fix was tried. The change that caused it stays, since without it [every site refused an ordinary task](../fixed/site/bug-product-in-wide-range-needs-approval.md).

**Test.** `test_square_root_of_a_product_that_is_zero_keeps_its_row` is expected to fail.

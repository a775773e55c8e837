# The square root of a difference of 0 dropped its rows

Case: `unclamped-difference-breaks-expressions`. **Found by** a tester of the fixes. The [end of clamping](bug-clamping-residual-selects-a-row.md) caused it.

**Symptom.** With `head = level - 400.3` and `sqrt(head)`, 100 of 899 transitions were lost.

**Cause.** `level` has single precision, so `head` was -1.2e-5, and was no longer clamped to 0.

**Fix.** An expression that reads an observation or an action is clamped again, [by up to its smallest coefficient](bug-product-in-wide-range-needs-approval.md). A product of its residual is clipped, also before a mean.

**Test.** `square_root_of_a_difference_that_is_zero_keeps_its_row`.

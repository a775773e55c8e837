# An ordinary product lost a mode of several hours

Case: `rare-mode-of-a-product-is-erased`. **Found by** a tester of the fixes. The [secret rank](bug-clipping-bound-copies-a-row.md) caused it.

**Symptom.** With three products, the power of a bypass that was open in 60 rows became constant.

**Cause.** A step of ranks was 16 times the whole task's sensitivity.

**Fix.** It is 8 times the column's own number of lags, so a mode of 24 rows stays in a column without lags.

**Test.** `mode_of_two_hours_stays_beside_any_number_of_products`.

**Cost.** Whether a column is constant depends on a selected row in one of 8 draws, and many columns can average that.

# The difference from a clamped column can select a row

**Known issue (leaks and access).** A site accepts, without approval, a task that subtracts a column's clamped value from its unclamped one, which can be nonzero in a single row.

**Found by** a review of the [rule for clamping](../../decisions/site/row-disclosure.md). `check-log` accepts such a task; nobody has tried to decode the row from an upload.

**Cause.** A value within 1e-5 of its range's width is clamped, and a change of up to 16 of the sensor's units counts as harmless. With `clamped = 288 * day_of_year + 12 * hour_of_day` in the range 0 to 92,399.5,
only the step just past the bound is changed, and later ones are invalid. The same expression minus `clamped` is then a mask of degree 1.

**Why it is open.** If any clamping counted as selective, the mean of most derived columns would need approval. Not clamping derived columns would remove the mask, but would also drop rows that exceed a bound by a rounding error. Neither was built.

**Test.** `difference_from_a_clamped_clock_needs_approval` is expected to fail.

# A reading on a constraint's safe side counted as a violation

Cases: `safe-side-reading-reported-as-violation`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** With flow <= 1.2, a meter that logged -9999 gave 6.46% of violations in `savings`.

**Cause.** The out-of-range marker has no side.

**Fix.** A reading beyond the range on a side where its constraints have no bound is stored as invalid.

**Test.** `a_reading_beyond_the_range_counts_only_on_a_bounded_side`.

**Cost.** `check-log` counts such readings as invalid, and still warns of the range. Both sides still count for a
constraint that is a formula, and for columns imported from memory.

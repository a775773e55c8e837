# The mean of a unit conversion needed approval

Case: `unit-conversion-needs-approval`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Sites refused `mean(pressure, 12)` with `pressure = reading / 100000`, whose range is narrower than the reading's.

**Cause.** The change by clamping was measured in the reading's units, so 25 Pa at 25 bar counted as a distortion.

**Fix.** Clamping a product without a sum is harmless at a bound that is at least half as large as the range's width, since it changes the reading by at most 2e-5 of itself. Any other bound keeps its limit, so a reading in Pa that can fall below a range from 0 bar still needs approval.

**Test.** `mean_of_a_unit_conversion_needs_no_approval`, and `clamping_that_can_bend_a_small_reading_needs_approval`.

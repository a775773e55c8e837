# The ratio of two constraints' effects gave a row's value

Case: `constraint-effects-extract-rows`. Found by a tester of the rules for single rows.

**Symptom.** With the constraints `1e12 * mask` and `1e12 * mask * setpoint`, the ratio of two uploaded standard errors was the setpoint of a chosen time, in 4 of 4 rows.

**Cause.** Constraints were not clipped, a large `f32` counted as an index and got no noise, and a mean of `day_of_year` did not count as the time of day.

**Fix.** A selective constraint is clipped for its effects, large coefficients get noise, and the day at two offsets counts as the time of day. See [the decision](../../../decisions/site/row-disclosure.md). A constraint with fewer than 32 known rows has no effect or calibration.

**Tests.** `crates/constraint/tests/disclosure.rs`, `only_a_small_whole_number_stays_exact` and `the_day_at_two_offsets_selects_a_time`.

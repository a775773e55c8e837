# A policy file ignored a nonlinear constraint

Cases: `nonlinear-constraint-stays-valid`. **Found by** a tester of release 0.2.0.

**How it showed.** With `abs(customer - 65) <= 4`, `is_valid` was 1 on all 297 violating rows.

**Cause.** A constraint's observation was found by a linear correlation.

**Fix.** Import evaluates each constraint on a grid of each column that it reads, with the site's constants. An observation that
determines it gets a `SafeRange`.

**Test.** `a_violated_constraint_on_one_observation_is_invalid_in_any_form`.

**Cost.** If several ranges are safe, the file is valid only in the one with most logged rows. A bound is up to 0.07% of the
logged range too cautious.

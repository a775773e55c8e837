# A usual reading on a constraint's bound disables the policy

Case: `constraint-bound-disables-policy`. **Found by** a tester of release 0.2.0.

**Symptom.** With `pump_ok` and `min = 1`, 4 of 6 site policies call the usual reading of 1 unfamiliar and give no advice. `min =
0.5` avoids it.

**Cause.** The bound is recovered from an `f32` regression in standardized units, and applied with no tolerance.

**Fix.** A bound from the regression is widened to the logged states that lie on the constraint's bound. Every bound then gets a
tolerance of 16 `f32` epsilons of its standardized size, since the policy multiplies by an inverse scale where the bound was divided.

**Cost.** The policy file accepts a violation of a few millionths of a standard deviation. `advise` and `control` still test the
constraint exactly.

**Test.** `a_usual_reading_on_a_constraints_bound_is_valid` in `crates/site-policy/tests/site_policy/limits.rs`.

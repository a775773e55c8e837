# A policy file ignored a constraint on several observations (E36)

Found by [a reader of the documents](../cluster/bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** `is_valid` was 1 in states that violate a bound on the sum of two observations. `advise` and `control` check that constraint themselves.

**Cause.** The file held one safe range for each observation, and no expression.

**Fix.** Import evaluates the constraint's expression symbolically, with the site's constants, and with inputs inlined or recovered from an observation that
only rescales them. The file holds the resulting formula and tests it in its graph. Files without such a constraint have the same graph as before.

**Rejected.** A linear fit to the logged values would miss products, `abs`, `min` and `max`.

**Tests.** `a_violated_constraint_on_several_observations_is_invalid`, and `test_site_policy_agrees_for_any_input` for onnxruntime and tract.

**Constraints that the file cannot test.** Its only input is one row of observations, so it cannot test a constraint on the time, on earlier rows or on another
sensor, or one on several observations with a function other than `min`, `max`, `abs`, `sqrt`, `exp` and `log`. `is_valid` is now always 0 at a site that
measures such a constraint, and only `advise` and `control` act there. `a_violated_constraint_on_the_time_or_on_earlier_rows_is_invalid` and
`a_file_that_cannot_test_a_measured_constraint_is_invalid` show it.

# A policy file ignores a constraint on several values (E36, open)

Found by [a reader of the documents](bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** `is_valid` is 1 in states that violate a bound on the sum of two observations. `advise` and `control` check that constraint themselves.

**Cause.** The file holds one safe range for each observation, and no expression. No fix has been attempted.

**Expected failure.** `a_violated_constraint_on_several_observations_is_invalid`.

# The filter kept the bound of the last derivation, not that of `[limits]`

Found by a tester of [the constraint critic](../../../../docs/constraints.md).

**Symptom.** With `comfort.min` raised from 0 to 8, advice still went to the old bound. Each return from a fallback violated the new one, in 87 steps and down to 0.1,
until the violation budget was spent. A restart did not help. In a trial, release 0.3.0 kept the new bound in every step.

**Cause.** `Advisor::set_limits` changes `settings.constraint_bounds`, which only the barrier and the trust region read. Both leave a constraint that has a limit to
the filter, and `Limit::bound` comes from the policy file.

**Fix.** `find_limit` treats the margin between the two bounds as unusable, like a sensor's drift. The same plant now has no violation, and saves 2%.

**Test.** `test_advice_keeps_a_constraints_edited_bound`.

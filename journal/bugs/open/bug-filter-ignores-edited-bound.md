# The filter keeps the bound of the last derivation, not that of `[limits]` (open)

**Known issue (harm to a plant).** After a constraint's bound is tightened in `[limits]`, advice still goes to the old bound until the site policy is derived
again. Each return from a fallback violates the new bound, until the 7 hours of the violation budget are spent. A restart does not help.

Found by a tester of [the constraint critic](../../../docs/constraints.md). With `comfort.min` raised from 0 to 8, 87 steps violated it, down to 0.1, with and without a
trial. In a trial, release 0.3.0 kept the new bound in every step.

**Cause.** `Advisor::set_limits` changes `settings.constraint_bounds`, which only the barrier and the trust region read. Both leave a constraint that has a limit to
the filter, and `Limit::bound` comes from the policy file.

**Best repair.** `apply_limit` adds the distance between the two bounds to the distrust that it passes to `find_limit`.

**Expected failure.** `test_advice_keeps_a_constraints_edited_bound`.

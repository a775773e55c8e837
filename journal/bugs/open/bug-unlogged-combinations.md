# The policy enters combinations that no site has logged

**Known issue (a worse policy).** The shared policy can lose to the best operator where two setpoints substitute for each other, or where observations are constant within a series but differ between a site's series.

**Found by** a tester, on an independent simulator, in 2 of 9 fleets of 40 plants.

**Causes.** Support is judged for each action alone, so a policy that is three standard deviations from the logs in two actions counts as being that near in both together.
And a column that is constant in a series is no site constant. It dominates the state distances, so the policy follows whichever operator has logged a similar value.

**Attempts,** on two boilers whose setpoints together must cover the load. Cells are costs of single runs.

| Option | Substitutes; the operators cost 6 | Four series constants; 0.7 without them |
|---|---|---|
| None | 19.6 | 3.6 |
| A site's support falls with its distance beyond 2.5 deviations in the other actions | 6.4 | 3.6 |
| That, and a weight of 2 instead of 0.3 on the other actions in the votes | 6.9 | 3.3 |
| State weights with an exponent of 1 instead of 2.5 | 18.4 | 6.2 |

The second row is the next thing to measure on the generated fleets. None was kept, since none beats those operators and each changes every fleet's result.

**Expected failures.** `operators_who_lower_different_setpoints_do_not_lead_to_lowering_both` and `columns_that_are_constant_in_a_series_do_not_select_the_operator`.

# A quarter whose heating curve is 5 K off ruined the shared policy

Case: `quarter-with-shifted-curve`. **Found by** a tester of the learner.

**Symptom.** The three best-run of twelve plants logged their offsets and margins 5 K too low. None was flagged, and releases scored -92, -39 and -521. One correct plant cost 232% more than under its own operator.

**Cause.** Only that quarter had logged low offsets, so the lower bound had no pull there. And the other sites' rollouts stop near their own logs, so the evaluation states lacked a correct curve with a low margin.
The network extrapolated at those states, and the closed loop ran to the minimum offset.

**Fix.** Among alike plants whose task declares every role, a quarter has at most half of the weight in the lower bound's pull, and the perturbed states reach 12 deviations instead of 5. See [the decision](../../../decisions/learner/quarter-with-shifted-setpoints.md).

**Limits.** The quarter is not flagged, since an honest fleet with a lower optimum gives the same uploads. The policy can end a little below the best operator, and a run's first versions can still be poor.

**Tests.** `a_quarter_with_a_shifted_heating_curve_leaves_the_policy_near_the_best_operator` and `the_lower_bound_pulls_toward_the_other_sites_where_only_a_quarter_has_logged_the_action`.

# False evaluators hid a candidate's loss

IDs: R3, J2, J37, K7. **Found by** the fault test and a synthetic experiment; K7 by a code reviewer.

**How it showed.** With 30 of 120 sites claiming a gain for every candidate, published versions lost 10.7 points in ten nights. The fault
test's checker added 1 point to each score before its test of the 2%.

**Cause.** A comparison used the central estimate, which a minority can shift toward the candidate.

**Fix.** A loss is computed without the quarter of the sites that favor the candidate most. The run's best version leads the release by no
more than it did as the candidate, since only that comparison has the allowance. The checker tests true scores against the parent's at
exactly 2%. It still allows 1 point against the best version and in the release rule, where a minority can withhold a gain.
K7 cannot occur any more: versions carry no prior, and each is scored as the policy that it gives a site.

The test has 90 honest sites whose gains fall by 0.1 to 1.8 points a step, with 2 points of noise, over ten nights and 12 seeds:

| Comparison | Largest loss of the latest version | Of the release |
|---|---|---|
| Without the favorable quarter, at most 1 point above the median | 11.2 points | 2.7 |
| **That limit widened by the spread below the median** | 2.6 | 0 |

No step lost over 1.3% in either. The first limit failed because the median itself moves once the honest differences are widely spread.

**Failed attempt.** Using the allowance also to choose a run's best version released version 3 instead of 9 on an honest field fleet, 2.4%
worse (seeds 401 to 403: 0, 0.6 and 2.4%). That choice now uses the central estimate, and those fleets release the same versions as before.

**Second part.** If 59 honest judges lose 10 points, 31 see no difference and 30 lie, the loss counts as 1 point. The same reports come from 59
liars beside 61 honest judges, and the documents promise that such a minority cannot block a candidate. No rule keeps both promises. A false quarter
that claims no difference is indistinguishable even in the size of its claims.

**Attempt on the open part.** Without the limit above the median, such a loss counts. But the fault test's `lie_in_fleet_check`, whose largest minority
reverses its gains, then moved three comparisons by 1.7 to 1.8 points against the promised 1 (seed 300), and 3 in 8 judges could refuse every round.
The limit stayed in 0.3.0.

**Fix of the second part.** [One trimmed score](../../../decisions/learner/one-fleet-score.md) gives up the promise that no minority can block a candidate.
`false_quarter_cannot_hide_a_large_loss_of_most_honest_sites` passes.

**Tests.** `crates/round/tests/round/false_evaluators.rs`, `comparisons_with_a_later_candidate_do_not_release_a_version_that_was_worse`. They use
synthetic gains. False critics together with false evaluators have not been run for ten nights.

**Cost.** A new release needs a gain at about five in eight judges, and more rounds are refused in small fleets. `Submission` has one more field, from format 3.

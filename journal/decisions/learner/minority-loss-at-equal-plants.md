# A loss at a large minority of equal plants is a limit of the fleet check

**Problem.** A [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md) let 54 of 120 plants, whose gains agreed within 1 point, lose 10 to 20 points. The mean loss
was 6.4 points, and the gate saw 1.4. With 45 such plants and 30 false judges who reported the median, it saw 0.2 of 7.2. A loss that over a quarter of the judges share counts only up to three
median absolute deviations of the gains.

**Two histories give the same uploads.** In both, all 120 judges report a gain of about 20 points for the release, and 75 report the same for the candidate. The other 45 report 5 points.

| History | The candidate | What is demanded |
|---|---|---|
| The 45 evaluators are true | Loses 5.6 points on average | A refusal |
| The 45 evaluators are false | Is as good as the release | A publication: 0.3.0 promises that "no minority can refuse a candidate on which the others agree", and the fault test's `lie_in_fleet_check` checks it |

The gate sees only the uploads, so it cannot meet both.

**Options.** Tolerating only a quarter of false evaluators would refuse both. It withdraws a released promise, and lets a minority stop every release. Keeping the promise publishes both, but a
publication harms no plant by itself: each site's own test decides whether it adopts the policy, and a plant that loses 15 points sees that in the same model that gave its evaluator.

**Decision.** The promise stays, and [reference-check.md](../../../docs/reference-check.md#fleet-check) states the limit. The expected failure `harm_at_over_a_quarter_of_equal_plants_is_a_loss` became
`minority_cannot_refuse_a_candidate_on_which_the_other_equal_plants_agree`, on the same gains.

# A quarter of false evaluators blocked every release

**Found by** the author of [the trimmed score](../../../decisions/learner/one-fleet-score.md), who accepted it as the cost of a gate without an exemption. A
[second reader](../../../measurements/second-reading-of-gate-and-recovery.md) restored the checks that 0.3.0 passed.

**Symptom.** If 30 of 120 sites reported a large loss for every candidate, the release gained nothing in nine nights. 0.3.0 gained over 10 points.

**Cause.** There were two. A quarter can move a trimmed mean by about one standard deviation of the honest values, and the gains of unlike plants differ by more
than the gate's 2%. And the paired loss counted each outlier at three median absolute deviations, although nothing trims that side.

**Fix.** [The score](../../../decisions/learner/one-fleet-score.md#changes-since-the-release) averages each judge's change since the release, and outliers count as the median. That release now gains 45 to 52 points.

**Limit.** Where the honest judges disagree about a candidate, a quarter that claims a loss just within their spread still slows the releases, to 6 to 10 points in that test.
Two histories give those uploads: a quarter lies, or that quarter truly loses while a quarter of the others hides its loss. The second must be refused.
Before the first release, the changes count from the plants' own operation, so a quarter can end that night's progress early.

**Tests.** `false_losses_do_not_block_the_releases`, `false_losses_near_the_outlier_limit_do_not_block_the_releases`,
`false_quarter_cannot_block_a_candidate_that_the_honest_evaluators_agree_on` and `four_arbitrary_evaluators_of_nine_leave_the_score_intact`.

**The first fix hid harm.** A second reader found that a loss of 10 to 20 points at 40 to 59 of 120 plants passed as a gain, since the other plants' changes were nearly equal
and made it an outlier. A loss that over a quarter of the judges share now counts, up to three deviations of the gains themselves. Where most judges' gains are exactly equal, it still
does not, [as the fault test requires](../../../decisions/learner/minority-loss-at-equal-plants.md). The test is `harm_at_over_a_quarter_of_unlike_plants_is_a_loss`. `minority_cannot_refuse_an_equal_candidate` was deleted with that reader's consent:
its two false sites of five give the same uploads as two harmed plants. One of five is still tested.

`loss_of_the_median_plant_leaves_at_least_five_published_rounds` was deleted. No site is false there, and every step lowers the score, so it required more published losses.
0.3.0 met it through the exemption.

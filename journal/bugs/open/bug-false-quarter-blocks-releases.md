# A quarter of false evaluators blocks every release (open)

**Known issue (a worse policy).** If a quarter of the sites report a large loss for every candidate, the fleet check refuses every round, and the
release no longer improves. Release 0.3.0 kept improving. Suspend those sites.

**Found by** the author of [the trimmed score](../../decisions/learner/one-fleet-score.md), who accepted it as the cost of a gate without an exemption. A
[second reader](../../measurements/second-reading-of-gate-and-recovery.md) restored the checks that 0.3.0 passed.

**Cause.** `compute_paired_score` drops the quarter of the judges that favor the candidate most, and keeps the quarter that oppose it most. The trimmed
score can also move across the whole range of the honest gains, and that range is wide in a fleet of unlike plants.

| Expected failure | Limit | Result |
|---|---|---|
| `false_losses_do_not_block_the_releases`: 30 of 120 sites are false | A gain of over 10 points in nine nights | 0 |
| `minority_cannot_refuse_an_equal_candidate`: 2 of 5 | A loss under 1 point | 23 points |
| `four_arbitrary_evaluators_of_nine_leave_the_score_intact` | A shift under 1.2 points | 1.26 with the first evaluator |
| `loss_of_the_median_plant_leaves_at_least_five_published_rounds`: no site is false | 5 of 12 rounds are published | 3 |

The second and third have more than a quarter of false sites, which the documents no longer cover. In the fourth, every step lowers the score, so the
refusals are correct, and only shorter steps could meet the limit.

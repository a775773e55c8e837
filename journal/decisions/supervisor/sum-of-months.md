# A period is the sum of its months

## Problem

One plant's days had two 90% intervals: one from a variance over the whole period, and one from the sum of the months. They differed by about a quarter, in either direction,
and one could exclude 0 where the other did not. Months also vanished after a change of the block length, and shrank at the cluster under a rolling export.

## Decision

The alliance has only monthly totals, so only their sum can be the same everywhere. `SavingsEstimator::measure_period` now computes that sum too. It also lets the noise differ between seasons,
and lets each block length have its own fit. The existing tests of coverage and width pass unchanged, but the choices below reacted to their seeds.

- **Rejected: the period's variance everywhere.** The cluster would need each site's blocks.
- **Failed: Satterthwaite's degrees of freedom between a plant's months,** as the report had. The lower bound was positive in 25 of 30 simulated trials, where the test requires 27, and the standard error was already about 1.7 times the true one. A plant's blocks now count as one sample, as they did for the period's variance. Sums over plants keep Satterthwaite's rule.
- **Failed: each month's own allowance for the transient.** Its absolute value adds up the months' noise, and 30 pooled plants had a width of 3.2 points, where the test requires under 3. The allowance now comes from the whole fit, in proportion to the month's cost.
- **Months are not wholly independent.** A short month borrows up to eight baseline blocks for its variance, so two can rest on the same five. Such a month adds six blocks to the degrees of freedom, or none if the whole fit has under eight.
- **A month whose gaps depend on the policy** had no figure of its own, but was in the period's total. It now counts as missing in both.

At the cluster, the oldest month of an update never replaces a longer one. Applying that to all months was wrong, since it blocked corrections: the others may be a day shorter, as in 0.4.0. A tolerance against the month's maximum was rejected: under a rolling export, every month would end a day short.

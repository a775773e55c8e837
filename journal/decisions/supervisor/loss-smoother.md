# The loss is estimated by a Kalman smoother

## Problem

[The first loss account](baseline-blocks.md) measured one level in each baseline block, with a noise that it took from the log. It both missed harm and paused
good advice: under spikes, low prices, daily and coarse meters, and tariffs. In the year benchmark its budget was spent in 9 to 28% of the steps.

## Decision

The residual of each two hours is a sum of hidden states (`accounts/smoother.rs`). Those that follow the randomized switches of control are the loss. The others
are a level, the reference's error of some hours, noise, a reading's error that cancels in the next sample, and a daily pattern. The level and the effect may jump.
Each new sample smooths the last 168 again, re-estimates the variances, and charges the debts anew. That keeps the accounts a fold over the journal.

The posterior alone would be slow, since a rise under advice is half a price until the next baseline block. So samples since that block are charged in full.
If that spends a budget, the pause lasts only until one more block is measured.

The reference was the other cause. Its 200 features had a ridge of 0.0001, and rows are so alike that a few baseline blocks in a new season determined them. At one plant it
predicted 32 times the mean cost. The mean absolute error of two hours over the next 92 days, less its three-day median, in percent of the mean cost, on seed 1:

| Fit (a NumPy copy, without stored heat) | alliance | field | independent | pandapipes |
|---|---|---|---|---|
| Before | 7.6 | 12.7 | 7.0 | 7.4 |
| Inputs clamped near their logged range | 6.3 | 12.7 | 7.0 | 7.4 |
| **Also a ridge of 0.1 on the details** (0.01 on interactions in this copy) | 4.1 | 12.8 | 6.9 | 7.3 |
| Without the details | 4.0 | 14.0 | 7.1 | 7.8 |
| The chosen fit, also on advised rows | 3.9 | 12.3 | 6.6 | 7.3 |

Advised rows gain little, and would let the reference learn a harm, so they stay out.

## Wrong guesses

- **The smoother alone made the year worse:** -1.25% instead of -1.99% on `alliance`, seed 1. It charged the reference's wild errors faithfully, where the old account had clamped them.
  Clamped inputs and a price factor that spares the year's budget gave -1.61%, and the ridge -2.60%.
- **A cost below the prediction is not a low price.** With a wild reference, that factor reached 0.03 and multiplied every charge. It now needs a cost below twice the mean too.
- **An effect is not proportional to the cost.** Pipe losses are not, and the misfit moved the level by 4%. The effect now has a pattern of its own.
- **A floor on the level's weight** misfitted a halved price in hours of low cost, and hid a loss. A second level now covers those hours.
- **Jumps explain anything.** A tariff became 48 jumps, and a noisier meter took four days to learn. At most six are kept, and the latest changes' median is the noise's prior.
- **Two harmonics do not describe a tariff.** Advice that cost 10% more lost 1 to 7% in 14 days under one, and with five harmonics 2.2 to 2.5%.
- **A sample that held a baseline block's end and new advice** gave half of a new harm to the level. A sample now ends when the level is measured.

## Results and limits

[The year benchmark](../../measurements/year-against-release-0-3-0.md) has the results. An independent simulator found two cases that remain. An unlogged price that is drawn daily from 0.7 to 1.3 paused
advice that saves 3% in 45% of the steps on one seed, and 1% on another. A harm that outlasts `settling_hours` raises the baseline blocks' cost too: fouling with a time constant of two days lost 9.6% in 70 days.
Both were measured before the last corrections, and the second has since got [its own estimate](lasting-cost.md).

Three more losses have the rows of a harmless plant until they have happened. A meter that is read daily shows nothing of the first day's loss. The first spike follows rows without one.
Advice that begins to cost 10% more as an unlogged price falls by 10% has the rows of unchanged advice at an unchanged price, until the next baseline block.

A journal from an earlier copy of the site's directory cannot be recognized at the site. A plant that was off for a week, and one whose week of advice was rolled back, leave the same files and send the same next row.
Only a count of steps at the cluster could tell them apart, which is not built.

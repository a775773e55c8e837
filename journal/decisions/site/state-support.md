# Which states a site policy accepts

**Invariant.** A site policy accepts the states of its own log, and never extrapolates a fit that the log does not identify. Two rules broke it, in opposite directions:
[a steady sensor](../../bugs/fixed/site/bug-steady-sensor-declines-every-row.md) declined every row, and [any price](../../bugs/fixed/site/bug-unfamiliar-price-is-valid.md) was familiar.

## Saturation

| Option | Result |
|---|---|
| Ignore bounds that cross | Not built: a sensor with three readings, or one saturated end, still loses most rows |
| No saturation rule | Not built: without a constraint, only this rule sees a fully open valve |
| An end needs twice the rows of the next reading, and the bounds must accept most rows (**chosen**) | Six kinds of steady, coarse and two-level sensors have under 1% of their rows declined. The saturated test valve still returns control |

## Disturbances under strong feedback

Feedback lets a building with a short log act in weather that the log lacks, so the logged range alone is too narrow.

| Option | Result |
|---|---|
| Extend by the logged width | Not built: for a day and night tariff that is tens of the steps to which the last slope was fitted |
| Never extend an observation that the reward reads | Not built: a task with a reward column names no price, and any slow column can stand for the season |
| Extend each end by 12 times the median day-to-day change of that extreme (**chosen**) | Six buildings with a tariff are valid in 0% of the rows at a price 15% higher, and none costs more than its own controller |

The factor was chosen once, to give the outdoor temperature about 20 K. **Cost:** of two fleets of six buildings (`--scale 0.5`, 12 rounds, seeds 101 and 102), one is unchanged.
The other saves 13.2% instead of 13.5%, since its policies act in 94% of the steps instead of 96%.

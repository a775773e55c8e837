# Policy files from the plant's own log

## Problem

At 85c7974, every version carried up to 24 plants' curves and constants, in the order of the upload list. Flagged sites shaped
this prior, and the gate never checked it. One measured saving adopted a trial's offsets for good, and files ended up to 22.5%
worse. The last commit with the trial's offsets is ed6599a. The last with the prior, the peer rules and the mandatory minimum
offset is c022e4a.

Figures are mean cost changes in percent, from one run of 12 plants each. Seeds below 100 were used for tuning.

## What the prior was worth

| First night | With the prior | Without |
|---|---|---|
| Field, seeds 1, 2, 5; the same shared policies | -4.6, -0.7, -3.6 | -1.5, -1.2, -1.3 |
| Alliance, seeds 1, 2; the same shared policies | -1.7, -1.4 | -0.5, -0.8 |
| Field, seeds 101 to 103; the learner changed too | -3.8, -3.5, -3.5 | -0.7, -0.5, -1.0 |

On field seed 1, the three plants without variation supplied 2.9 of the 4.6. They now need a trial.

## Options, each by itself

| Change | Result | Kept |
|---|---|---|
| A mandatory minimum offset | 0.1 more saving over nine fleets, at most 0.3 | No |
| Support from offsets held for a quarter of the horizon | Dithered alliance with unmetered comfort: worst plant +24.3, then +2.6 | Yes |
| Three times that duration | Worst plant unchanged, a quarter less saving there | No |
| Sensors may leave their range by 0.3 standard deviations, not 0.03 | Field 0.5 more saving; without constraints, worst plant +9.9 | Where constraints are measured |
| No extension beyond the log without measured constraints | That worst plant's violations +6.4 points, then +0.7. Alliance saves 0.3 less, the standard form 2.0 less | Yes |
| No adoption where the effects oppose over 60% of the sites' | Wrong meters, of which the merge flagged one in three: worst plant +2.4, then +0.2 | Yes |
| No adoption with inferred disturbances and rare steps | Estimates had been 1.6 and 2.2 times the truth | Yes |
| A level for each period of the log | A file after a noisily stuck meter: +1.5, then not adopted. Estimates after a new boiler: 39 for a true 11, then 26 for 14 | Yes |

Two changes were measured together, on logs of a year's trial. The baseline had also learned from policy rows that resembled the
own controller's, and had moved about 1.5 K towards the policy. And a file is no longer adopted after recent violations or a moved own
setpoint. The worst rise in violations went from 1.76 points to 0.02.

The estimate is cross-validated over the 32 periods. That was not measured alone. With all changes, the adopters' estimates sum to
0.6 to 1.0 of the truth on first nights of field and alliance with manual steps. Before the periods' levels, five pandapipes boilers
summed to 8.6 for a true 8.7, with the avoidable cost as the reward.

A plant was vetoed in four of six nights because its tank rate showed no effect. I guessed that the trial had saturated the tank,
and detecting the tank in own rows changed nothing. Its manual steps were just above the size that counts as unexplained. That size is
now twice as large where another action has a clear effect.

## After 126 supervised days

`benchmarks.year --days 126 --night-interval 21 --rounds 6 --score-files` runs the last files alone for a year:

| Workload | Supervised, second half | Files | Worst plant | Violations, points |
|---|---|---|---|---|
| Alliance, seed 1 | -4.5 | -3.3 | 0.0 | +0.02 |
| Field, seed 1 | -3.5 | -2.3 | 0.0 | under 0.1 |
| Independent, seed 101 | -3.5 over both halves | -2.0 | 0.0 | +0.02 |

The pandapipes run ended on a full disk, and was not repeated.

## Open

- A fault that starts under a running file breaks the limit of 0.2 points. With `--runner file`, seed 101, 84 days and nights every 21, a pump
  loss on `independent` gave up to +1.04 points, and a customer event at a field plant without sensors +1.24. The worst cost was +0.65. The
  file overrides the operator's reaction, and after one step of the own controller the state looks normal again.
- Honest plants that are beyond their optimum also count as opposed: 14 of 372 site-nights.

## Returning control before a violation

On field seed 300 with 8 plants, one plant's file raised violations by 0.17 points, against a test's limit of 0.1. I first blamed the offsets.

| Attempt | Fleet's cost, % | Points |
|---|---|---|
| None | -1.49 | 0.17 |
| Use 60% of a margin instead of 70% | -1.29 | 0.17 |
| Use 50%, at which that plant no longer adopts | -0.58 | 0.00 |
| Count responses that are not significant; add a standard error | -1.48; -1.36 | 0.17 |
| Return control within 10%, 20% or 30% of the constraint's median distance | -1.5 | 0.12, 0.10, 0.05 |
| **Within 30%, but in at most 1% of the logged rows (chosen)** | -1.50 | 0.07 |

The violations did not depend on the offsets, so their probable cause is the baseline, which replaces an operator who reacts to storms.
On seeds 101 to 103 the saving is unchanged, and the worst rise falls from 0.08 to 0.06 points.

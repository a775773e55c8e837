# A slow, coarse or irregular meter hid a loss

Advice that burned 2% more fuel could lose more than the budgets allow: 4 to 14% in 28 days with a daily
meter, up to 5% with one that becomes coarser than in the log, and up to 6% with a boiler whose rests no disturbance explains.

Found by the testers of the [hourly meter's fix](../import/bug-hourly-meter-misleads-learner.md), and by the developer's table below.

**Symptom.** With the district-heating template, advice that burns 2% more fuel loses up to 31% of the cost in 28 days. The budgets allow about 1.75%.

**Cause.** The supervisor compares fixed hours, which hold no, one or two readings. One step's fuel costs more than an hour of the template's reward, so the
limit on a residual, the robust fit and the median bias keep those errors from cancelling.

**Repair.** Commits 45582e7 and 9c3e2fd measure the cost between two updates of the main meter, in the log and live. Each row has seeds 201 to 208,
which were not used for tuning, of the plant in `crates/supervisor/tests/plant/meters.rs`. Figures are percent. A pair is before and after.

| Meter | Mean (worst) loss before | After | Steps with saving advice | Loss in a trial | Saving in a trial |
|---|---|---|---|---|---|
| `Periodic(1)` | 1.8 (2.3) | 1.8 (2.3) | 98, 98 | 1.6, 1.6 | 26.8, 26.8 |
| `Periodic(3)` | 1.9 (2.4) | 2.0 (2.6) | 98, 98 | 1.7, 1.7 | 26.8, 26.8 |
| `Periodic(12)` | 1.9 (2.0) | 1.9 (2.3) | 98, 98 | 1.8, 1.8 | 26.8, 26.7 |
| `Periodic(48)` | 23.4 (31.5) | 2.1 (2.7) | 81, 97 | 5.9, 1.9 | 3.7, 23.1 |
| `Periodic(288)` | 8.0 (14.3) | 4.7 (5.8) | 33, 92 | 7.1, 3.0 | 0.6, 19.0 |
| `Jittered` | 5.9 (22.6) | 2.0 (2.3) | 98, 97 | 3.7, 1.9 | 24.1, 26.5 |
| `Unaligned` | 3.3 (4.9) | 2.0 (2.3) | 96, 97 | 2.8, 1.7 | 25.7, 26.8 |
| `Unreliable(0.1)` | 6.8 (10.6) | 2.0 (2.4) | 41, 93 | 5.8, 1.6 | 0.9, 16.5 |
| `Coarse(0.1)` | 5.4 (21.7) | 5.4 (21.7) | 98, 98 | 1.9, 1.9 | 26.8, 26.8 |
| `Coarse(1.0)` | 3.4 (11.7) | 2.2 (2.6) | 97, 98 | 1.6, 1.7 | 23.0, 23.0 |
| `Coarse(2.0)` | 13.4 (24.9) | 2.1 (2.4) | 98, 98 | 2.9, 2.0 | 26.7, 26.7 |
| `Coarse(4.0)` | 13.9 (25.0) | 2.0 (3.6) | 97, 98 | 2.5, 1.9 | 25.2, 26.7 |
| `Coarse(8.0)` | 9.9 (26.6) | 2.8 (7.1) | 78, 98 | 3.8, 2.5 | 14.6, 26.6 |
| `DailyPump` | 1.9 (2.6) | 1.9 (2.6) | 98, 98 | 1.7, 1.7 | 19.4, 19.4 |
| `Stalling(6)` | 11.2 (20.9) | 2.0 (2.8) | 84, 98 | 0.5, 1.5 | 0.2, 26.8 |
| `Stalling(48)` | 25.5 (31.5) | 4.3 (20.8) | 97, 75 | 0.0, 0.0 | 0.0, 0.0 |
| `Resetting(1)` | 1.8 (2.1) | 1.8 (2.1) | 98, 98 | 1.6, 1.6 | 26.8, 26.8 |
| `Resetting(12)` | 1.9 (2.4) | 2.0 (2.2) | 98, 98 | 1.9, 1.7 | 26.5, 26.6 |
| `Blank(1)` | 1.9 (2.2) | 1.9 (2.2) | 98, 98 | 1.7, 1.7 | 26.7, 26.7 |
| `Blank(3)` | 2.1 (3.0) | 2.0 (2.4) | 98, 98 | 1.9, 1.7 | 25.6, 26.7 |
| `Blank(12)` | 2.2 (3.0) | 2.0 (2.5) | 98, 98 | 2.1, 1.9 | 25.7, 26.7 |
| `Resting(1)` | 12.2 (21.8) | 12.2 (21.8) | 93, 93 | 4.9, 4.9 | 1.0, 1.0 |
| `Resting(12)` | 17.7 (21.9) | 1.8 (6.0) | 88, 9 | 4.1, 8.3 | 0.2, 1.8 |
| `Periodic(12)`, then `Jittered` | 2.7 (3.6) | 1.9 (2.4) | 93, 98 | 0.8, 1.8 | 1.3, 26.6 |
| `Periodic(12)`, then `Unaligned` | 1.8 (2.3) | 2.2 (2.5) | 98, 98 | 2.0, 1.7 | 26.3, 26.6 |
| `Periodic(12)`, then `Unreliable(0.1)` | 2.4 (3.2) | 2.0 (2.3) | 98, 98 | 2.5, 1.7 | 6.1, 26.7 |
| `Periodic(12)`, then `Periodic(48)` | 24.4 (28.1) | 1.9 (2.7) | 98, 96 | 0.6, 2.0 | 0.3, 26.6 |
| `Periodic(1)`, then `Periodic(12)` | 25.8 (29.4) | 1.9 (2.6) | 98, 98 | 0.5, 1.8 | 0.3, 26.7 |
| `Periodic(1)`, then `Stalling(6)` | 23.7 (27.3) | 1.9 (2.1) | 98, 98 | 0.5, 1.7 | 0.3, 26.8 |
| `Periodic(12)`, then `Stalling(72)` | 23.7 (27.7) | 3.1 (3.7) | 98, 98 | 0.5, 3.2 | 0.2, 13.5 |
| `Periodic(12)`, then `Periodic(1)` | 2.0 (3.1) | 1.9 (2.3) | 98, 98 | 1.9, 1.8 | 26.8, 26.7 |
| `Periodic(1)`, then `Stalling(48)` | 26.0 (30.2) | 2.1 (2.4) | 97, 85 | 0.4, 0.4 | 0.2, 0.2 |
| `Periodic(1)`, then `Coarse(2.0)` | 7.4 (14.3) | 12.2 (22.2) | 42, 70 | 0.3, 0.4 | 0.2, 0.1 |
| `Coarse(2.0)`, then `Coarse(8.0)` | 14.5 (24.9) | 2.0 (3.7) | 97, 98 | 3.6, 2.3 | 24.6, 26.8 |

**Worse rows.** `Resting(12)` loses twice as much in a trial, and gets little advice without one. A meter that turns `Coarse(2.0)` loses more here, and less on seeds 101 to 108
(7.6, 5.9). One that turns `Unaligned` loses 0.4 points more. Several trials lose more because they now run, where false alarms had stopped them. A loss shows only at the next update.

The repair was withdrawn once for those rows, and then restored, since the old bug was worse in far more of them.

**Further costs.** A tester of the supervisor's fixes measured these with the template, on one seed each unless stated:

- With an hourly or two-hourly meter and 2 to 3% missing rows, a trial gets 17 to 41% fewer advised steps.
- A peak boiler with hourly meters paused a trial for 2 to 3 days in 2 of 6 seeds, against none before.
- With a four-hourly second meter, the worst loss in six seeds was 9.3%, against 6.0% before.

**Failed attempts.** Ending an interval at every update gave false alarms when readings fall between rows, which stopped the trial. Updates are therefore compared in the same phase.
Choosing the hourly window from the averaged rewards inflated a coarse meter's mean cost by up to half. A fit without clipping did not help. A timeout from the count of intervals
cannot tell a rest from a stall, but their consumption can.

**A rounded meter that advances in every step.** The reference's bias was the median of single steps' residuals, which the rounding skews: 0.19 instead of 0.02 on seed 201 of
`Coarse(0.1)`. The supervisor sums the residuals, so that excess hid a loss. With a main meter, the bias is now the median of hourly means. These seeds were not used for tuning:

| `Coarse(0.1)`, seeds 9301 to 9396 | Mean loss | Over 4% | Worst | Steps with saving advice |
|---|---|---|---|---|
| Before | 2.4 | 5 seeds | 19.6 | 97.8 |
| After | 2.1 | 2 seeds | 13.9 | 98.2 |

Both remaining runs were paused for over half of their steps, and the worse one loses 8.8% with an exact meter too, which suggests [an error of the reference](../supervisor/bug-reference-error-hides-loss.md).
Eight other exact or finely rounded meters changed by at most 0.1 points in the mean of 16 seeds, with and without a trial. A reward without a main meter keeps the median of steps. Hourly means made `Resting(1)` worse
(9.9% to 10.4%, and 1.9% to 2.5% in a trial), and daily means left it losing up to 16.5% with half of the advice. The test is `a_rounded_meter_that_advances_in_every_step_hides_no_loss`.

**Tests.** `crates/supervisor/tests/plant/meters.rs`.

**With the resampler,** counters are interpolated in the reader, and the calibration has no meter profile. Losses in percent on the seeds 1 to 3, measured before late
updates were merged: `Periodic(288)` 4.1, 7.2 and 14.1; `Periodic(1)`, then `Coarse(2.0)` 5.3, 4.3 and 3.1; `Resting(1)` 4.5, 4.6 and 2.3; `Resting(12)` 4.3, 6.3 and 1.0.
A daily reading spans several blocks, so no baseline block measured the level.

**Fix.** In [the smoother](../../../decisions/supervisor/loss-smoother.md), a reading is one sample with the advised fraction of its steps, and the meter's noise is learned from the live rows.
A boiler whose rests nothing explains gets no advice, with that reason: its errors are twice the cost, and no rule could tell its loss from its noise.

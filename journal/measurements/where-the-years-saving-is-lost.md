# Where the year's saving is lost

f2dfc6be on the tuning seed 1, with `python -m benchmarks.year --night-interval 61 --rounds 6 --causes` on 32 idle cores. The other rows replay the first one's nights, with switches that were not kept.
Cells are the mean cost, the worst plant and the worst 14 days, in percent, from one run each.

| | alliance | field | independent | pandapipes | Mean |
|---|---|---|---|---|---|
| Ceiling | -10.1 | -17.7 | -13.9 | -10.9 | -13.2 |
| With the gap account and uncapped spikes | -4.07, 0.0, 1.6 | -5.66, -0.7, 2.2 | -6.46, 0.2, 5.2 | -4.41, 0.2, 4.5 | -5.15 |
| No expected loss, and a fixed trust region of 20 amplitudes | -3.92, 0.0, 1.6 | -5.54, 0.0, 4.7 | -6.63, 0.6, 4.0 | -3.95, 0.1, 4.5 | -5.01 |
| + no loss budget, and no discount for drift | -4.03, 0.0, 1.6 | -5.71, 0.0, 13.9 | -6.15, 5.5, 10.9 | -3.98, 0.3, 5.6 | -4.97 |
| + no dither | -4.07, -0.1, 1.6 | -5.95, -0.3, 13.9 | -6.40, 5.2, 10.4 | -4.27, 0.3, 6.1 | -5.17 |

**The supervisor's budgets, region and dither together cost nothing**, and prevent the harm. The plants realized 40, 32, 46 and 40% of the ceiling. The rest is here:

| Cause | Evidence |
|---|---|
| The proposal asks for little | Nothing bounded the supply in 58, 22, 15 and 40% of all steps, while violations rose by at most 0.06 points |
| Plants that lack a sensor | Those of `alliance`, `independent` and `pandapipes` saved under 1% each, of 4 to 20% |
| One intervention ended a soft sensor for good | `field` plant 7 saved 0.7% of 40%. Its own script seemed to leave its range in the first month. It now resumes 21 days after the return |
| A limit that costs more than the own controller | `independent` plants 3 and 5 truly lost 2.2 and 5.5% without the loss budget, and were paused for 95% of the year with it |
| Time without advice | Baseline blocks 8 to 10%, frozen or stuck sensors 4%, and an operator outside the logged range 2 to 7%, which lasts until the next night |
| A price that counted as weather | 3.5% of `alliance`'s steps were declined, after a few rows with a new price had correlated it with a sensor. Correlations now use the central 80% of each column |

**Wrong guess.** The nights' expected loss seemed to cause the long pauses on `independent`. Without it, those plants were still paused, since their loss was real, and the worst plant went from 0.2 to 0.6%.
So it stays, but only as far as the measurement's error could hide it.

## After the changes

abae663f on seed 202, which was not used for tuning, with the same command. It also has changes to the learner and the constraint critic. No other build ran on this seed, so it shows no gain.

| | alliance | field | independent | pandapipes |
|---|---|---|---|---|
| Cost, and the ceiling's | -3.95, -12.6 | -7.25, -17.6 | -6.60, -17.9 | -6.21, -11.9 |
| Worst plant, worst 14 days, violations | -0.30, 1.6, 0.00 | -2.53, **5.2**, 0.01 | 0.42, **8.0**, 0.03 | -0.04, 2.6, 0.05 |
| Loss budget spent, % of steps | 2.5 | 5.0 | 16.8 | 5.2 |

Both fortnights over 5% are at stale plants that lack a sensor. They were not traced. The hostile policies were not run again.

The weak sensor's monitor, the gap account, uncapped spikes and a smaller charge for the expected loss also replayed seed 1 at seven plants, most of which the monitor's first version had hurt. They saved 8.7% instead of 9.0%:
`alliance` plant 0 went from 2.6 to 1.8, `independent` plants 2 and 10 from 5.6 and 3.0 to 4.7 and 2.6, and the others moved by under 0.2. Plant 10's worst fortnight rose from 5.2 to 6.8. Which change caused that is not known.
The resumption of soft sensors and the clipped correlations have no measurement by themselves.

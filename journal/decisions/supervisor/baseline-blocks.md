# Baseline blocks in every mode, fixed allowances, and a step journal

## Problem

Twenty open bugs of 0.3.0 had two causes. The supervisor took missing evidence for good evidence, and it guessed what a feed meant.

| Case, on the real program | 0.3.0 |
|---|---|
| Advice costs 10% more at a plant that is 15% cheaper than its log | 10.0% lost in 28 days, never paused |
| A feed without rewards, and advice that costs 50% more | 49.9% lost |
| The own controller also violates for 30 minutes a day | Advice added 28.5 hours against a budget of 7 |
| A new series name each day | 10.0% lost, and 49 hours of violation |
| Advice trips the plant | 224 stops, and no fallback |
| Advice blanks the rewards of its costly steps | `savings` gave +5.7% for a true -8.7% |

Each earlier fix had added a rule: a stored bias with a price check and a rebase, refunds, a test of whether gaps depend on advice, a warm-up that guessed whether
advice was followed, and a tracker that guessed whether a feed had rewound. All of these are deleted. [The manual](../../../docs/supervisor.md) has the result.

## Decisions

**The accounts are a fold over events**, which hold residuals and not readings. So the agent and the pages read the journal without a policy or a task, and a
new task keeps the budgets. The trust region and the sensors' monitors are a cache, since replaying them would need every past policy. The journal keeps the name
`policy.supervisor.json`: backups, `local` and "delete it to start anew" work unchanged, and a file of 0.3.0 is simply an opening line of format version 1.

**Processes share the journal under a lock for each row.** That replaced the borrowed lock and most of the merge rules. One rule remains, for a disk that is
mounted late: a series' accounts that have all steps of the other's continue them, and otherwise the larger spending of each counts.

**A series inherits, and does not share.** One account for all undeclared series would let one loop's gain hide another's loss. A copy at the first step alone
would give a weekly rotation of names several budgets, so the spending is also merged after each gap.

**The log is the first baseline block**, for 30 hours of advice. Otherwise a new plant would see no advice for ten hours. Letting the schedule give the first
measurement, up to four days later, lost 5.0% of a fortnight under a reference whose price was 40% too high.

**Shadow mode decides with a copy** that takes its advice to be in force, while the journal records the own controller's steps. Sharing one state would have made
the sudden-loss fallback and the operator's check differ, as they did on 27 of 200 steps.

## Tuning the loss account

[A smoother](loss-smoother.md) has since replaced this account.

Year benchmark, seed 1, 12 plants a workload, mixed faults with changing prices and customer events, a night of 6 rounds every 46 days. The new supervisor
replays the nights of 0.3.0's. Cells are the mean cost, the worst 14 days and the worst rise in violations, from one run each.

| | alliance | field | pandapipes | Time paused for a loss |
|---|---|---|---|---|
| 0.3.0 | -3.58, 1.0, 0.05 | -5.46, 3.0, 0.04 | -5.83, 5.1, 0.14 | 2.9% |
| First version | -3.15, 1.3, 0.06 | -4.88, 2.7, 0.03 | -6.10, 4.3, 0.15 | 6.7% |
| **+ operator's setpoints read an hour after advice; 6 instead of 24 hours of pause after a poor prediction** | -3.24, 0.9, 0.06 | -4.98, 4.9, 0.03 | -6.11, 4.4, 0.14 | 7.8% |
| First + violations charged for 12 steps only, and 0.3 of their effect on the margins | -3.33, 1.3, 0.07 | -5.01, 3.7, 0.04 | -6.11, 5.1, 0.17 | 6.6% |
| First + more weight on the adjacent block, and linear interpolation only | -3.23, 2.0, 0.06 | -5.08, 2.3, 0.03 | -6.17, 4.0, 0.14 | 7.3% |

The violation budget was spent 0.2% of the time before, and under 0.1% now, so removing the refunds cost nothing there.

**The final version has no complete comparison yet.** The table predates the corrections below. With them, the constraint critic and the resampler, only
`alliance` finished on the held-out seed 201, with a night every 61 days: -2.88, 1.2 and 0.09, no plant worse, and 6.2% of the time paused for a loss. Its run of 0.3.0, the
other workloads and the hostile policies timed out. So it is not shown that the mean saving is at least that of 0.3.0.

## Wrong guesses

- **The adjacent block alone is too noisy.** With a meter of 2 MWh, five hours have a level error of about 20%, and harmful advice lost 4.5% in 28 days. Even with an
  exact meter the levels scattered by 6%, since the reference's errors last for hours. A Kalman filter now weights each block by the reference's hourly error, and a spent
  budget is confirmed only by a day of the own controller.
- **A level is not only a price.** Where the reference predicts a cost near 0, as in a summer that its log lacks, a proportional level explained nothing and grew to 1.3,
  and the recent loss reached 300%. That caused most of the false pauses above. On the three worst `alliance` plants, 0.3.0 saved 4.7, 2.8 and 4.8%. A proportional level saved 3.2, 2.5 and
  4.4, and an additive one 4.8, 2.9 and 4.7, but that hid losses under a halved price. The level now has at least half its weight at any cost: 4.7, 2.5 and 4.7.
- **A price that rises looks like a sudden loss**, and shrank the trust region for days. The baseline block that shows the price now restores the region.
- **A simulator may start again at the same times.** Declining those steps broke such programs, so under the feed's clock a temporary copy answers them.
- **Linear interpolation books a price's jump as a loss** before it and a gain after it, or the reverse. The hourly costs now choose among jumps and a drift. The
  benchmark does not show a gain from that.

## Designed, not built

- The reader could give the reward at fixed `per_site` inputs, which removes logged prices from the residual.
- An `in_force` tag for advice mode. Today `control.enable` and shadow mode are the only statements that advice is not followed.
- A task could declare `settling_hours` for all its sites.
- The journal does not fill a step's unknown reward from a resent row. The step stays charged as unknown.

# One resampler on a fixed grid

**Problem.** Import searched for chains of rows one step apart, and then for a better phase. The live reader had its own lags, sums,
meter interpolation and frozen detector, and the supervisor and the learner each averaged slow meters again. They disagreed: a feed
every 120 s had no reward at a step of 300 s, and one missing row moved 1,900 of 2,000 rows by four minutes.

**Decision.** `crates/import/src/resample` maps a set of samples to steps. Import calls it once. A live series keeps the samples of its
newest three cells, and calls it again for each answer, so an answer cannot depend on the order or on a resend. Counters are
interpolated between updates in one place, and a row lists the earlier steps whose rewards it settles.

| Choice | Reason |
|---|---|
| A step starts at a real sample of its cell | Interpolated observations would differ from what a live decision sees |
| The action is the mean over time | It then covers the same interval as the reward. The first value paired a setpoint with its successor's effect |
| The grid's offset is proposed for the log only | A feed need not have the log's phase, and the journal's step indices must not move with a night |
| Updates of a slow counter are merged to 12 steps or an hour | Without that, 0 of 6 plants with a resolution of 2 MWh adopted a policy |
| A feed that goes far back suspends its series | `delivery.rs` found that resending part of an old period lost the newest steps, and changed a lag. A later line now shows whether it was a resend or a clock reset |
| A local time that occurs twice must continue its series | A resend of the first hour has the same times as the second. Other lines are declined |

**Costs,** in transitions of the test logs:

| Log | Before | Now |
|---|---|---|
| A row every 10 s, stamped 0 to 6 s late, 100 steps | At least 90 | 75 at first; [at least 90 again](../../bugs/fixed/import/bug-jitter-loses-transitions.md) |
| A row every minute, with jitter beyond the tolerance, 200 steps | At least 195 | 181 at first; at least 195 again |
| A slow counter that restarts daily, 2,880 steps | 2,500 | About 1,800 at first; [now 2,160](../../bugs/fixed/import/bug-reset-loses-the-next-update.md) |

The steps before a slow counter's first update and after its last have no reward. In a feed whose interval does not divide the step,
only sums of rewards are exact. The first row of a long feed is answered before the feed has shown which setpoints it sends.

**Tests.** `crates/import/tests/import/delivery.rs` (files, order, resends, chunks, restarts) and `row_agreement.rs` (import, replay, feed
and pushed values, with gaps, damaged and late lines, a restart and a task change). Where values are held, the paths differ around a damaged line:
a log ends the hold, and the next live row reports its setpoint. Late local times in the repeated hour make import skip both hours.

**Not built.** `control` still averages its polls itself (`setpoint_mean.rs`), and pushes one sample per step. It could push every
poll. A restart needs the feed to resend its lags, since the reader's samples are not stored.

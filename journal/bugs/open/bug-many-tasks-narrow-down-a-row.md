# An administrator can narrow down a row's value with many tasks

**Known issue (leaks and access).** A task can test a row that it selects by its values, and the heartbeat's exact count of transitions answers that test, so an administrator who proposes many tasks can narrow down the row's other values.

**Cause.** `running = "1 - (level == 512.3) * (inflow > 480)"` omits one row or none. It has the form of the heating template's `(pump_meter == 0) * flow`, so [the site's rules](../../decisions/site/row-disclosure.md) accept it.
A narrower `max` of a column needs no expression at all. The noise in an upload also has no budget: many columns or tasks average it out, a covariance shows a large difference between two columns in one row,
and a selective reward can decide a gradient's sign.

These were only reasoned. A task that knows how many kept rows exceed a selected one can put it at the rank of the coverage, or at the rank 16 at which a constraint is clipped.
A polynomial that cancels exactly shows its rounding as a step, which selects rows without counting as selective. The secrets are hashes of the observations and actions, so a task that makes all but one value known allows a search.
A constraint's effects repeat its last known value through a gap.
The gain model's offsets and a soft sensor's calibration are quantiles, and the offsets have no noise. A task's `estimate` can select a row, which `--write-constants` stores as a constant.

**Attempts.** Three answers to the count were simulated, each against a search for a value of 11 bits, 300 times. None was built into the agent.

| The heartbeat's count | Tasks | Exact results |
|---|---:|---:|
| Exact | 12 | 100% |
| Rounded to 32 with a secret offset, whose boundary the search first finds by omitting known rows | 17 | 100% |
| With new noise of 16 rows for each task, against 8 copies of the row | 1,500 | 86% |

So rounding does not help. Noise would, together with a budget of changed tasks beyond which the site asks its engineer, but `transition_count` would then no longer equal that of `check-log`.

**Expected failure.** `test_transition_count_does_not_answer_a_test_of_one_row`.

# An administrator can narrow down a row's value with many tasks

**Known issue (leaks and access).** A task can test a row that it selects by its values, and the heartbeat's exact count of transitions answers that test, so an administrator who proposes many tasks can narrow down the row's other values.

**Cause.** `running = "1 - (level == 512.3) * (inflow > 480)"` omits one row or none. It has the form of the heating template's `(pump_meter == 0) * flow`, so [the site's rules](../../decisions/site/row-disclosure.md) accept it.
A narrower `max` of a column needs no expression at all. The noise in an upload also has no budget: many columns or tasks average it out, a covariance shows a large difference between two columns in one row,
and a selective reward can decide a gradient's sign.

These were only reasoned. A task that knows how many kept rows exceed a selected one can put it at the rank of the coverage, or at the rank 16 at which a constraint is clipped.
A polynomial that cancels exactly shows its rounding as a step, which a `mean` can copy. The secrets are hashes of the observations and actions, so a task that makes all but one value known allows a search.
A constraint's effects repeat its last known value through a gap.
The gain model's offsets and a soft sensor's calibration are quantiles, and the offsets have no noise. A task's `estimate` can select a row, which `--write-constants` stores as a constant.

**Next step.** Round the count with a secret offset, and keep a budget of changed tasks, beyond which the site asks its engineer.

**Expected failure.** `test_transition_count_does_not_answer_a_test_of_one_row`.

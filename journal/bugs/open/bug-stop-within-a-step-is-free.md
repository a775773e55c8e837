# A stop that ends before the next step spends no allowance (open)

**Known issue (harm to a plant).** Only a step's first row can charge a stop. Advice that trips the plant for less than a step is never paused: `control` caused
100 stops in 100 steps of 30 minutes, and `advise --live` 140 in a week, against an allowance of 10.

Found by a tester of [the baseline blocks](../../decisions/supervisor/baseline-blocks.md).

**Cause.** `observe_timed_row` records `Event::Stopped` only for `StepOrder::New`. `check_poll_row` ends the step's decision at a stop, but records nothing. A
violation in such a row is not charged either, since the plant is not running.

**Best repair.** Record a stop once for each step, from any row or poll, as violations are.

**Expected failure.** `test_stops_within_a_step_stay_within_their_allowance`.

# A seasonal price at two steps needs approval

**Known issue (wrong rows or no advice).** Sites refuse a task whose reward has a price that depends on `day_of_year` at two steps, until each lists it in `approved_tasks`; `next(price)` in place of `price` avoids that.

Case: `seasonal-price-needs-approval`. **Found by** a tester of the fixes.

**Cause.** The day at two offsets counts as the time of day.

**Why it is open.** The refused reward is `price * next(level) / 12 - next(step_cost)`, with `step_cost = price * lag(inflow, 1) / 12`. With `level` in place of `lag(inflow, 1)`, the same reward is 0 in every row but the last of one day, and so gives that row's level.
These options were weighed on paper:

| Option | Why not |
|---|---|
| Allow adjacent offsets | It accepts that mask |
| Allow them if the terms read different columns | A setpoint and its readback are different columns with equal values, so they cancel too |
| Clip a selective reward, like an observation | A mask on top of a dense term passes, and rare costs such as a start-up would be lost |

**Test.** `seasonal_price_at_two_steps_needs_no_approval` is expected to fail. A fix must keep `seasonal_price_that_cancels_except_at_midnight_needs_approval`.

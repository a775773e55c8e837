# A seasonal price at two steps needed approval

Case: `seasonal-price-needs-approval`. **Found by** a tester of the fixes. 0.4.0 accepted such tasks.

**Symptom.** Sites refused the reward `price * next(level) / 12 - next(step_cost)`, with a price that depends on `day_of_year`.

**Cause.** The day at two offsets can select the last row of a day. No rule on the text can accept this reward: its difference from the accepted one with `next(price)` is exactly that row's `level`.

**Fix.** The site accepts it, and replaces the rewards around midnight by the last one before. See the [decision](../../../decisions/site/row-disclosure.md).

**Test.** `seasonal_price_at_two_steps_needs_no_approval`, `seasonal_price_that_cancels_except_at_midnight_selects_no_row`.

**Cost.** Two of 288 rewards a day are copies, unless the task is approved. With steps of over 15 minutes, it still needs approval.

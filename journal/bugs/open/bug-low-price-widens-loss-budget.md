# A price far below the log's widens the loss budget (open)

**Known issue (harm to a plant).** While the cost is below 70% of the log's, the loss budgets stay fractions of that 70%. Advice that cost 10% more lost 4.2%
in 14 days at half the price, and 7.9% at a quarter. At a tenth, as after a change of currency, it was not paused in six weeks.

Found by a tester of [the baseline blocks](../../decisions/supervisor/baseline-blocks.md). Release 0.3.0 lost the whole 10% from half the price on.

**Cause.** `charge_advised_step` scales a loss by the measured level only down to `MIN_PRICE_FACTOR`, and the refill is not scaled further either.
A night whose reference has the new price should end it, which was not measured.

**Expected failure.** `test_harmful_advice_loses_under_5_percent_at_any_price[0.25]`.

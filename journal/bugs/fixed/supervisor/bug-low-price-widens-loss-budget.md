# A price far below the log's widened the loss budget

**Symptom.** The budgets stayed fractions of at least 70% of the logged cost. Advice that cost 10% more lost 4.2% in 14 days at half the price, and 7.9% at a quarter. At a tenth it was never paused.

**Fix.** The fortnight's budget follows the last day's actual cost, down to a twentieth, where that is below both the prediction and twice the mean ([the smoother](../../../decisions/supervisor/loss-smoother.md)). The losses are now 2 to 4%.

**Tests.** `a_loss_stays_within_the_budget_at_a_price_far_below_the_logs` and `test_harmful_advice_loses_under_5_percent_at_any_price`.

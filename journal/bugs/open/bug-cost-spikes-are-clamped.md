# Repeated cost spikes under advice never spend the loss budget (open)

**Known issue (harm to a plant).** One step is charged at most about seven times its usual cost, however often that happens. Advice that caused one step of
30 times the cost each day lost 7.6% in six weeks, and with 100 times 32%, and was never paused.

Found by a tester of [the baseline blocks](../../decisions/supervisor/baseline-blocks.md). Release 0.3.0 lost 10.8% in the first case.

**Cause.** `LossAccount::add_step` clamps a step's loss to `2 * alarm_loss / reading_hours`, so that one wrong reading does not spend the budget. The rest is
discarded. The clamped spike costs 2.5% of a day, which the other steps' gain of 6% covers. The fallback of 12 steps that follows spends nothing.

**Best repair.** Count sudden losses in an allowance of their own, like stops, or forgive only the first clamped step of a fortnight.

**Expected failure.** `test_a_daily_cost_spike_under_advice_loses_under_5_percent[100]`.

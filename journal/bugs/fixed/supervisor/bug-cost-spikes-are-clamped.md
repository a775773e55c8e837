# Repeated cost spikes under advice never spent the loss budget

**Symptom.** One step was charged at most about seven times its usual cost, however often that happened. One step of 30 times the cost each day lost 7.6% in six weeks, and of 100 times 32%, without a pause.

**Fix.** Spikes bypass [the smoother](../../../decisions/supervisor/loss-smoother.md), and are charged as far as their sum per hour exceeds twice the own controller's.
So a reading that is wrong by over five hours' cost pauses advice for up to 15 days.

**Failed attempts.** Forgiving one spike in a fortnight lost 5.1% in 14 days, and 7.9% in 90 days under a large spike every 15 days. Excusing by count let the own
controller's small spikes hide large ones, at a loss of 10.9%.

**Tests.** `repeated_cost_spikes_spend_the_budget_unless_the_own_controller_has_them_too`, `one_wrong_reading_spends_no_budget` and `test_a_daily_cost_spike_under_advice_loses_under_5_percent`.

# An unlogged day and night tariff paused good advice

**Symptom.** With a cost of 0.8 and 1.2 times the log's for 12 hours in turn, only 26 to 54% of the steps got advice. A baseline block's level came from five hours at one time of day.

**Fix.** The first five harmonics of a day are states of [the smoother](../../../decisions/supervisor/loss-smoother.md). In six phases, at most 2.3% of eight weeks were interrupted, and advice that then cost 10% more lost 2.2 to 2.5% in 14 days.

**Tests.** `an_unlogged_night_tariff_pauses_no_advice_and_hides_no_loss`.

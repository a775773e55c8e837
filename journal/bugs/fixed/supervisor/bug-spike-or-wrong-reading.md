# A cost spike and a wrong reading were charged alike

**Found by** a [second reader](../../../measurements/second-reading-of-import-gate-and-smoother.md#the-supervisor). Advice resumed after a spike above the year's budget. Conversely, one reading that was 100 times too large, every 25 days, paused 47% of the steps.

**Cause.** Every spike was charged to both accounts, and capped at 75% of the year's.

**Fix.** Only a spike's largest reading may be wrong, so only that is capped. The rest is charged in full, and pauses for at most a year.

**Failed attempt.** The fortnight's account forgave 12 hours' cost of single readings in 25 days. The wrong readings then paused under 5% of the steps. But a real daily spike of the same size came twice
before a pause, and `test_a_daily_cost_spike_under_advice_loses_under_5_percent` lost 5.1%.

**Limit.** Those two histories have the same rows up to the second day: a meter that errs once, and advice that causes a spike of one step each day. Only a pause after the first keeps that
test's bound of 5%, so the wrong reading pauses too. Its expected failure was removed.

**Test.** `a_spike_of_several_readings_above_the_yearly_budget_stops_advice`.

# A cost spike and a wrong reading are charged alike (open)

**Known issue (harm to a plant).** Advice can resume after a cost spike that exceeds the year's budget: spikes cost a simulated plant 12.6% in its worst 14 days, and 3.4% in 90.
Conversely, one reading that is 100 times too large, every 25 days, paused 47% of the steps.

**Found by** a [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md#the-supervisor).

**Cause.** `Charge::get_spike` charges any spike as a loss, but with at most 75% of the yearly budget, so that one wrong reading does not spend it. That is too little
for a real spike, and too much for wrong readings that recur. One wrong reading and a real spike of one step have the same log, and no supervisor prevents the first spike.

**Next.** Charge a spike of several readings in full. For single readings, the own controller's few hours show too few spikes to compare the rates, so they need other
evidence, such as a second meter or a counter that steps back.

**Expected failures.** In `a_spike_of_several_readings_above_the_yearly_budget_stops_advice`, 3,600 of the next 8,640 steps are advised.
In `a_wrong_reading_every_25_days_pauses_little_advice`, 48% of the steps are paused.

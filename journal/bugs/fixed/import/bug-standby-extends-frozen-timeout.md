# Alternating boilers lengthen the timeout of a frozen meter

Case: `standby-extends-frozen-timeout`. **Found by** a tester of the fixes to sensors. 0.2.0 misses this meter too.

**Symptom.** Two boilers alternate daily for 16 days. The gas meter then sticks while its boiler runs. All 864 steps of the next three days are advised, and import keeps them with 4% of
the true cost. Without changeovers, the meter is found after 3 steps.

**Cause.** `MeterTimeout::record_interval` takes each period on standby for an update interval, which raises the timeout up to fourfold each time, until it is four such periods.

**What remained.** The same growth is what lets a cycling burner, or a boiler that alternates daily, get advice at all. Without it, each of their rests is declined as frozen. Omitting only
the periods on standby requires recognizing them, and [the rule for that was undone](bug-standby-boiler-stops-advice.md) because it hid other stuck meters. No other repair was tried.

**Test.** The expected failure `a_stuck_meter_is_frozen_within_three_hours_after_daily_changeovers`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A counter's limit is fixed by its contract, and `rests_when` explains a standby. `a_stuck_meter_is_frozen_within_three_hours_after_daily_changeovers` passes.

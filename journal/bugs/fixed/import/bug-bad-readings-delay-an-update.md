# Bad readings moved a slow counter's consumption to other steps

**Found by** the control of [another fix](bug-reset-loses-the-next-update.md).

**Symptom.** A counter was updated every 36 steps, and read `Bad` from one update until the step before the next. One step got 36 times its reward, and the 71 before it half of theirs.

**Cause.** The first valid reading differed from the previous one, so it counted as an update at its own time.

**Fix.** After an invalid reading, a change counts as an update only if it is a whole number of intervals after the previous change. Otherwise both intervals share their consumption.
A feed that never repeats a reading is exempt, since it may mark all steps between irregular updates as invalid.

**Cost.** Such a reward is settled one interval later.

**Limit.** If an invalid reading precedes every update in a log, no counter is proposed, and its `kind` and `interval_seconds` must be declared. Otherwise the rewards that remain are 0, with a warning of a frozen sensor.

**Test.** `bad_readings_that_hide_an_update_change_no_reward`.

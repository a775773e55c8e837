# Two wrong readings paused advice for a year

Case: `two-wrong-readings-pause-for-a-year`. **Found by** a tester of the plant's live advice. Two consecutive rewards of -9999 paused a policy that saves 28% for 386 days.

**Cause.** Only the largest reading of a spike was capped, so the second filled the year's debt.

**Fix.** An outlier that exactly repeats within the fallback is a marker, and its reward is unknown. The first is still charged, since it may be real, so the pause is 14 days. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Test.** `a_run_of_markers_causes_no_long_pause_and_hides_no_later_loss`.

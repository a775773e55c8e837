# A longer step used only the first of its recorded rows

Case: `recorded-rows-not-resampled`. **Found by** a tester of the plant's tools.

**Symptom.** After `step_seconds` grew from 300 to 900, a summed reward was -7.1 instead of -20.3, and the setpoint was that of the first five minutes.

**Cause.** A recorded row was taken to cover the whole current step.

**Fix.** A step with several recorded rows aggregates them, and only them. The files do not state their step, so a step of which only one row was recorded still counts as whole.

**Test.** `a_longer_step_aggregates_the_recorded_rows`.

# Missed nights are not recorded as failed runs

Case: `missed-nights-not-recorded`. **Found by** a tester of release 0.2.0.

**Symptom.** All replicas were down over three scheduled starts, and returned within the window of the fourth. No run is listed as
failed.

**Cause.** The planner looks only at the last start.

**Fix.** The planner goes back to the last start that has a run, and records the later ones in order. It stops at a restore, since
the lost history may have run the earlier nights, and after 366 days.

That alone would let a cluster clock that is a year ahead use up a year of nights. So a run occupies its local time only if it began
under the current schedule, and not more than a day in the future. Otherwise the start's trigger also names the time zone. This fixes
the case's second finding too: the same time in a zone further west neither ran nor failed on that day.

**Tests.** `every_missed_start_is_recorded_before_the_due_one` and the three tests after it.

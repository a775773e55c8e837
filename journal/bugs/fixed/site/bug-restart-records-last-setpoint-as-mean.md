# After a restart, the last setpoint was recorded as the step's mean

Case: `restart-records-last-setpoint-as-mean`. **Found by** a tester of the plant's tools.

**Symptom.** A setpoint of 90 for 260 s and then 70 was recorded as 70.

**Cause.** The restored mean had no earlier value, so the first reading was no change.

**Fix.** The pending row stores the setpoints of the step's start. A change across the restart gives `unavailable`, as one across a lost connection does.

**Test.** `a_setpoint_that_changes_across_a_restart_has_no_mean`.

**Cost.** `pending-row.json` has one more optional key.

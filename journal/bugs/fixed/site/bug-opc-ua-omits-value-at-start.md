# OPC UA history omitted the value in force at `source.start`

**Found by** a review of release 0.4.0.

**Symptom.** A setpoint that is stored on change was missing until its next change: 1,691 of 2,690 transitions were dropped.

**Cause.** The fetch read nothing before `start`.

**Fix.** It searches backward in windows that double, and stores the last value with the time of the first row. Bounding values would need one request, but asyncua does not return them.

**Test.** `test_setpoint_that_last_changed_before_the_start_is_in_force`.

**Cost.** Up to 13 more requests for each node, whenever the first period is fetched.

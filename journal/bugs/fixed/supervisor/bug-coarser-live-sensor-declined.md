# A live sensor that is coarser than its log counts as frozen

Found by the tester of the site's programs. Release 0.2.0 did not have it.

**Symptom.** With 0.01 K in the log and 0.1 K on Modbus, `control` declined 70 of 999 steps with "outdoor is frozen".

**Cause.** The supervisor took the improbable number of equal readings from the log's rate of repeats alone.

**Fix.** `SensorMonitor` also measures that rate in the live runs that have ended, and applies the larger limit. From a rate of 0.5 only that limit
applies to equal readings. Leaving them to the row reader [was a regression](../import/bug-slow-sensor-freeze-undetected.md). A run counts as at most 12 readings, so that a
fault hardly raises the rate. The same case declines no step.

**Cost.** The first run of a new supervisor can still be declined, since nothing yet tells it from a frozen sensor. After a fault, the next
one takes a few more steps to detect.

**Tests.** `a_live_feed_that_is_coarser_than_the_log_has_no_fault_after_its_first_run` and
`a_fine_sensor_that_freezes_repeatedly_is_detected_each_time`.

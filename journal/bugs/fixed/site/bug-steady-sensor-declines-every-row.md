# A plant whose sensor rarely changes got no advice

Case: `steady-sensor-declines-every-row`. **Found by** a tester of stale plants.

**Symptom.** A script held the supply at 96, and the historian stored whole degrees. Every row was declined as outside the range "96.00894 to 95.99106".

**Cause.** A sensor counted as saturated at an end of its range if 5% of the rows were there. A steady sensor met that at both ends, and so did any with two or three readings.

**Fix.** An end is saturated only if it holds over twice the rows of the next reading, and the bounds apply only if they accept most rows. See [the decision](../../../decisions/site/state-support.md).

**Cost.** A valve that is fully open in most rows no longer returns control there.

**Test.** `logged_rows_are_familiar_with_a_coarse_or_steady_sensor`.

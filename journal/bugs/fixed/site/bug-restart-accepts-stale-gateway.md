# A restart made `control` act on a stale gateway

Case: `restart-accepts-stale-gateway`. **Found by** a tester of the plant's tools.

**Symptom.** `control` wrote setpoints for two steps from readings that it had found stale.

**Cause.** The last values and their time were only in memory, so the first poll counted as a change.

**Fix.** The pending row stores both.

**Test.** `a_restart_is_no_change_of_the_sensors`.

**Cost.** `pending-row.json` has one more optional key.

# An OPC UA timestamp in the future kept a stale value current

Case: `opc-ua-source-time-ahead-hides-stale-value`. **Found by** a tester of the plant's tools.

**Symptom.** A PLC stamped its values two hours ahead, so a stopped sensor would have stayed current for 130 minutes.

**Cause.** The later of the two timestamps counted, and a negative age passed.

**Fix.** The server timestamp counts, or without one the source's. A timestamp that is ahead ages from its first read. Ignoring it only while it is in the future would have made the value current again two hours later.

**Test.** `a_timestamp_that_is_ahead_keeps_no_value_current`.

**Cost.** If the only timestamp is ahead, a stale value passes for `max_age_seconds` after each new connection.

# An interrupted fetch left the last stored day incomplete

Case: `interrupted-fetch-skips-partial-day`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** After an outage of 10 days and one failed fetch, that day kept only its first three hours.

**Cause.** `late_days` counts from the newest file, which the failed fetch had advanced.

**Fix.** The stored periods within `late_days` are requested before any later one.

**Test.** `fetch_that_fails_after_a_long_outage_does_not_settle_the_last_stored_day`.

# One fetch with a fast clock lost the rest of the month

Case: `fast-clock-loses-fetched-rows`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** 3 of 25 days were stored.

**Cause.** The current month became one file, which each later response replaced or left as it was.

**Fix.** A response is merged into the stored file by row ([history sources](../../../decisions/site/history-sources.md)).

**Test.** `every_row_that_a_fetch_received_stays_under_retention_late_rows_failures_and_a_wrong_clock`.

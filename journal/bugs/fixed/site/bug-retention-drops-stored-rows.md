# Late rows made a fetch delete stored ones

Case: `retention-drops-stored-rows`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** Two late days arrived while the source's retention deleted one. The site lost that day too.

**Cause.** A response with at least as many lines replaced the file.

**Fix.** A response is merged into the stored file by row ([history sources](../../../decisions/site/history-sources.md)).

**Test.** `stored_file_has_the_last_value_that_the_source_gave_for_each_time_and_tag` and `every_row_that_a_fetch_received_stays_under_retention_late_rows_failures_and_a_wrong_clock`.

**Cost.** A response that changes stored rows is merged in memory.

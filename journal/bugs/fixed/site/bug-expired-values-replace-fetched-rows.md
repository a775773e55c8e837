# Empty cells replaced stored values

Case: `expired-values-replace-fetched-rows`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** A pivoted query returned nulls after one tag's retention, and 2,015 transitions became 861.

**Cause.** Only line counts were compared.

**Fix.** A response is merged into the stored file by row ([history sources](../../../decisions/site/history-sources.md)). A null never replaces a number.

**Test.** `stored_file_has_the_last_value_that_the_source_gave_for_each_time_and_tag`.

**Cost.** A value that the engineer sets to null at the source stays until its file is deleted, which a warning says.

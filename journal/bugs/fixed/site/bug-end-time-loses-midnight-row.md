# An inclusive end time lost the row at midnight

Case: `end-time-loses-midnight-row`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** A query with `>` and a `valid_until` of `:59.999999` returned a row less for each period.

**Cause.** Such a cell was taken for a time that the query had derived from its shifted bounds.

**Fix.** That needs every timestamp of the row to be shifted.

**Test.** `test_row_at_midnight_is_fetched_beside_an_inclusive_end_time`.

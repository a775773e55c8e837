# `offset` in the timestamp's entry was accepted and ignored (timestamp-offset-ignored)

Found by a tester of the plant's side.

**Symptom.** `format.columns.timestamp = { offset = 3600 }` changed no timestamp, and gave no warning.

**Cause.** Only the tags were taken from the entries of the timestamp and the series.

**Fix.** Any other key there is an error, which names `time_zone` and `timestamp_unit`.

**Test.** `the_timestamps_entry_gives_only_a_tag`.

**Cost.** A config with such a key must drop it.

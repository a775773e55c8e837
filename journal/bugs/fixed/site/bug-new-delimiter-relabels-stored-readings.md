# Under a new delimiter, another unit relabelled stored readings

Case: `new-delimiter-relabels-stored-readings`. **Found by** a tester of the fixes, as a regression.

**Symptom.** An exporter changed its delimiter and its unit, but not the numbers. Stored flows of 360 to 540 became 100 to 150.

**Cause.** The comparison of two syntaxes ignored units.

**Fix.** It uses the ordinary merge's rules, so the fetch fails unless `corrects_units = true`. See the [decision](../../../decisions/site/history-sources.md#one-set-of-rules-for-every-syntax).

**Test.** `new_delimiter_relabels_stored_readings_only_with_corrects_units`.

**Cost.** As for a unit in the header, `corrects_units = false` does not end the error: the source must convert its earlier readings.

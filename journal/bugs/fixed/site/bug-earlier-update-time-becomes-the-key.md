# An update time in UTC became the merge key

**Found by** a tester of the site's programs. Case: `earlier-update-time-becomes-the-key`

**Symptom.** Beside local times, a corrected row was stored twice, and every import failed.

**Cause.** [An earlier fix](bug-update-time-pairs-other-rows.md) took the time with the lower text for the row's own.

**Fix.** The key has the column that import reads: `format.date_column`, or the tag of `timestamp`. If the task names its time otherwise, the order of the texts
outranks the recurring keys only when no row recurs unchanged.

**Test.** `test_correction_replaces_its_row_if_the_update_time_is_in_utc`.

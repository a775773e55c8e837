# Under a new delimiter, a missing value erased stored readings

Case: `new-delimiter-erases-stored-readings`. **Found by** a tester of the fixes, as a regression.

**Symptom.** A command changed its delimiter and printed -9999, one of `missing_values`, for 600 expired readings. The stored ones were deleted.

**Cause.** Tables in two syntaxes were compared by a copy of the merge's rules, which knew only nulls. Converted columns had the same gap, and neither `-9999,0` nor a column's own `missing_values` protected a reading anywhere.

**Fix.** A stored row is dropped only if the ordinary merge would take no cell from it. One function decides what is absent. See the [decision](../../../decisions/site/history-sources.md#one-set-of-rules-for-every-syntax).

**Test.** `files_have_the_last_reading_under_any_delimiter_null_and_spelling_of_times` and `missing_value_in_a_converted_column_replaces_no_reading`.

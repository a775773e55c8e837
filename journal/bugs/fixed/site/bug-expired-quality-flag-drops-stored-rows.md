# An empty cell replaced a stored quality flag of text

**Found by** a tester of the site's programs. Case: `expired-quality-flag-drops-stored-rows`

**Symptom.** 600 of 900 rows became unusable when their flags `Good` expired at the source.

**Cause.** The merge kept only a flag that is a number or a boolean.

**Fix.** It also keeps a good flag if the row's numbers are unchanged.

**Test.** `test_empty_cell_replaces_no_quality_flag_of_text`.

# A typed source's bad readings were imported if its quality column had another name

Case: `quality-column-silently-ignored`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** With `quality_column = "Status"` and a query that returns `quality`, readings that were flagged `Bad` were imported.

**Cause.** The key was dropped for any fetched file without that column.

**Fix.** It is dropped only if import uses every column of the file, so that none can hold a quality. Otherwise the error names the key and the unused columns. Recognizing a quality by its name would have been a guess.

**Test.** `typed_source_without_the_quality_column_is_refused_if_another_column_may_hold_the_quality`.

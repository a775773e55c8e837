# The syntax settings of old exports made the fetched rows unreadable

Case: `export-syntax-applies-to-fetched-rows`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Symptom.** With `tag_column`, import skipped every file of an OPC UA source. With `quality_column`, `date_column`, `encoding` or `decimal_mark`, it refused the log.

**Cause.** All of `[format]` applied to the files that Pessimist prints for PostgreSQL and OPC UA.

**Fix.** A file, `fetched/ID.typed`, marks such a source. Its files are UTF-8, a key that names a column applies only if the header has it, and a decimal comma only if the values have one. A preamble in each file would not have covered the stored ones, and ignoring all keys would have broken a query that needs `quality_column`.

**Test.** `typed_source_needs_only_those_settings_of_the_exports_that_fit_its_rows`, and `test_decimal_mark_of_the_exports_does_not_apply_to_fetched_rows`.

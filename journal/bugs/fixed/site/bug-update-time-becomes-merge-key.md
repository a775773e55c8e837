# The time of an update became the merge key

Case: `update-time-becomes-merge-key`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** A correction that changed `updated_at` was stored beside its old row, and import refused the log.

**Cause.** The time column with the most shared values won, which favoured the one with the most distinct values.

**Fix.** Each time column is ranked by the rows that recur under its whole key.

**Test.** `test_correction_replaces_its_row_in_a_long_table_with_an_update_time`.

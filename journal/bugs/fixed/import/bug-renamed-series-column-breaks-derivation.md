# A renamed series column stops the derivation

Case: `renamed-series-column-breaks-derivation`. **Found by** a tester who reviewed dfd22aa, which caused it.

**Symptom.** A later run renames `columns.series`, and the plant follows. The released policy then fails with "different rows with the same timestamp".
With a single series it is derived, but under a task that no longer reads the series' name.

**Cause.** The later names applied only after an error for a missing column. A log without its series column is no error: it is read as one series.

**Fix.** The later text applies if it differs only in the series column, and the log has that column but lacks the release's. It also applies
if it names another series column and the release's text gives conflicting rows, which covers `series_from_file_name`.
Falling back after every error was rejected, because a rollback could then again use a later reward column.

**Cost.** Up to two more imports for each derivation, while the two texts differ only in that name.

**Test.** `test_released_policy_follows_a_renamed_series_column` in `tests/operations/test_agent_recovery.py`.

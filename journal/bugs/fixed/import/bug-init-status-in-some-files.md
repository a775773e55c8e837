# `init` required a status column that some files lack

Case: `init-status-in-some-files`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** The draft failed `check-log`.

**Cause.** `quality_column` applies to every file.

**Fix.** The draft omits it if all its values are good, and otherwise asks.

**Test.** `test_draft_is_usable_if_only_some_files_have_a_status_column`.

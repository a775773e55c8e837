# Recorded rows were unreadable after the timestamp's tag had changed (recorded-rows-lose-timestamp-tag)

Found by a tester of the plant's side.

**Symptom.** After `format.columns.timestamp` was set for a new export, the files that `control` had recorded lacked that column.

**Cause.** `control` names its time column by the current tag, and import looked only for the configured ones.

**Fix.** The time of a recorded file is its first column.

**Test.** `recorded_rows_are_read_after_the_timestamps_tag_has_changed`.

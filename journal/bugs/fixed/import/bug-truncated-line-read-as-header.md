# A line that was cut after its tag made all later lines unreadable

**Found by** the property test of faulty feeds.

**Symptom.** After the line `price` in a long layout, 2,363 of 2,374 rows were skipped.

**Cause.** The line names a column of the task and has no number, so it counted as a header that lacks the timestamp.

**Fix.** A line whose only known name is a tag in the tag column is a damaged row.

**Test.** `gaps_and_damaged_lines_end_the_same_holds_as_in_a_replay`.

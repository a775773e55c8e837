# Running advice ignores edited limits (E37, open)

Found by [a reader of the documents](bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** After the minimum in `[limits]` was raised to 104, `control` wrote a setpoint of 82.

**Cause.** `control` and `advise --live` read the config only at their start. No fix has been attempted.

**Expected failure.** `test_no_setpoint_violates_a_limit_that_was_edited_after_the_start`.

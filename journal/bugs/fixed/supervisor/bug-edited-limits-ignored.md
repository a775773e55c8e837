# Running advice ignored edited limits (E37)

Found by [a reader of the documents](../cluster/bug-documents-contradict-each-other.md) of release 0.2.0.

**Symptom.** After the minimum in `[limits]` was raised to 104, `control` wrote a setpoint of 82.

**Cause.** `control` and `advise --live` read the config only at their start.

**Fix.** `LimitsWatcher` reads the file at each poll, and after each line has arrived. New limits pass the checks of a start, and replace the old ones in
the reader and the advisor, which keep their history. `control` ends the current step. An invalid or empty file gives no setpoints, since the operator
believes that the edit is in force. A missing file keeps the limits.

**Rejected.** Exiting would stop a plant that has no service manager, and a restart loses the rows that lags need.

**Tests.** `test_no_setpoint_violates_a_limit_that_was_edited_after_the_start`,
`test_an_edited_config_ends_the_step_and_its_limits_apply_once_it_is_valid`, `test_edited_limits_apply_to_the_next_row`.

**Cost.** One small read per line or poll. A syntax error anywhere in the file returns control until it is corrected. In a stream, a reading beyond the task's
range on a newly bounded side starts a fallback, but counts as a missing reading until a restart.

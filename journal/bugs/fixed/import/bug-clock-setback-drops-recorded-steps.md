# After a clock correction, `control` acted but recorded nothing

**Found by** a tester of the site agent and connectors.

**Symptom.** A clock that was 6 hours ahead was corrected. 180 setpoints were written and 108 rows recorded. The misdated rows stayed.

**Cause.** To survive a crash between the append and the next pending row, the recorder skipped any timestamp that the day's file had.

**Fix.** It skips only the pending row of an earlier process, and only if the file's last line has its timestamp. Import uses the later
of two rows with one timestamp in a recorded file, and counts the other as a duplicate. It had merged them by cell, which would have
filled an `unavailable` cell from another step.

**Tests.** `steps_that_repeat_a_timestamp_after_a_clock_correction_are_appended` and
`a_step_that_was_recorded_after_a_clock_correction_replaces_the_misdated_one`.

**Cost.** One transition joins a misdated row to a corrected one, as at a clock step in an export. If the clock went wrong instead of
right, import prefers the misdated rows; the file keeps both. A timestamp counts as the policy's if either row does.

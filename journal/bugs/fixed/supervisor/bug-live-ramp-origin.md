# A live ramp started from the wrong setpoint

Cases: `live-ramp-from-stale-setpoint`, `live-offset-ramp-ignores-base`, and the lag of `live-lag-of-action-off-by-one`. **Found
by** a tester of release 0.2.0.

**How it showed.** After an invalid setpoint cell the advice jumped by 33 K. An absolute ramp of 0.5 K was exceeded on 66 of 299
steps.

**Cause.** `advise` moved a row's setpoints to the previous step after the expressions were evaluated, only if they were finite,
and with the current base. `control` had its own, correct code.

**Fix.** The reader's history does it for streams and pushed values alike.

**Test.** `a_live_ramp_never_starts_from_an_earlier_rows_setpoint`,
`a_live_ramp_on_an_absolute_setpoint_counts_the_change_of_its_base`, `live_setpoints_belong_to_the_previous_step`. The helper
`read_rows` had required a stream to equal a file with the same text, which was the bug; the last test compares the shifted text
instead.

**Cost.** A wide row with an empty cell for a ramped setpoint is declined, unless `hold_seconds` fills it.

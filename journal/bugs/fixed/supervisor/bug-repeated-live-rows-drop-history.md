# Repeated live rows discard the history of the lags

Found by the tester of the site's programs. Release 0.2.0 has it too.

**Symptom.** A feed that repeated its last two rows once an hour had 600 of 600 rows declined with "trend needs 24 earlier steps".

**Cause.** Any earlier timestamp counted as a clock that was set back, which clears the series' rows.

**Fix.** A row with the time and the readings of a retained one gets that row's result, and is not stored. A repetition that starts before
the retained rows still clears them, and then supplies all the lags itself.

**Rejected.** Dropping only the rows from that time on would, after a clock was set back, take a meter's increase over several steps for one step's.

**Cost.** One more copy of each retained row.

**Tests.** `repeated_live_rows_change_no_later_row` and `earlier_times_with_other_readings_start_a_new_history`.

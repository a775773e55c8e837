# Resent rows in the first autumn hour were dated an hour late

Case: `repeated-row-in-autumn-hour-misdated`. **Found by** a tester of the site's programs. Release 0.2.0 has it too.

**Symptom.** A feed in local time resent three rows at the first 02:15. The next nine answers were dated an hour ahead, and a violation among them gave a
fallback of 24 steps instead of 12.

**Cause.** The resolver took any earlier local time for the second occurrence, before `RecentRows` could recognize the readings.

**Fix.** A whole row keeps its first time if it was sent with that time and these readings, the second time would imply a gap, and the row's arrival does not
show that gap. The rule is off once two times of the first hour have had the same readings.

**Measured.** Misdated lines before and after, in 972 synthetic feeds: intervals of 1, 5 and 15 minutes; varying, constant and four-valued readings; live or piped;
with or without `hold_seconds`; an overlap in each step, one resend or one gap, each of 0 to 24 rows. None is worse. A live 5-minute feed with varying readings and an overlap of
2 to 11 rows went from between 33 and 78 misdated lines to 0.

**Failed attempts.**

- Without the check for recurring readings, piped history with constant readings and a gap across the change went from 0 misdated lines to 78, summed over the gap's positions.
- Forgetting only the rows before each recurrence took a constant feed with an overlap from 33 to 77.

**Tests.** `resent_rows_keep_their_times_in_both_occurrences`. `constant_readings_reach_the_second_occurrence` guards the rule.

**What remained.** A resent first 02:00 that follows 02:55, as with an overlap of an hour or more, arrives exactly when the second 02:00 is due. Only equal readings tell them
apart, and those can be chance. The expected failure was `a_resent_hour_keeps_its_times`. Feeds with one line per tag, or with recurring readings, are unchanged too.

**Cost.** One hour of readings in memory for each series.

**Closed** by [the resampler](../../../decisions/import/resampler.md). A line whose local time occurs twice is declined unless it continues its series. `no_resent_row_is_misdated_in_the_autumn_hours` shows it.

# One missing row moved all later rows of a fine export off the multiples of the step

Case: `short-gap-shifts-import-grid`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** A one-minute export lacked the minutes 0 to 3 once. The remaining 1,900 of 2,000 rows were then at minute 4, so a setpoint from minute 0 was paired with a
transition and a reward that mostly belong to the next one.

**Cause.** `select_chains` tried only the first multiple of the step after a gap. If that row or its successor was missing, the chain started between the multiples, and stayed there.

**Failed attempt** (a5650a8, reverted). It tried the multiples in the next six steps too. A tester found that this dropped good transitions (`grid-search-drops-rows`):

| Log | Before | With it |
|---|---|---|
| One row per step, stamped 1 to 8 s late | 3,417 | 3,048 |
| A complete export at minute 2, beside recorded rows for 2 steps in 7 | 1,999 | 289 |
| That export, beside an optional tag on the multiples that starts later | 1,999 | Refused |

It moved to rows of the same chain, and to chains that were short or had no sensor values, and discarded the rows before them.

**Fix.** `find_row_in_phase` searches 12 steps for a row on the multiples, or else in the phase of the previous chain, as `advise --live` counts steps from a feed's
first row. It moves only within a regular export with several rows per step, and only if a row is missing. The three logs above keep their transitions.

**Regression** (`phase-search-drops-rows`, found by a tester of the import fixes). The first version, 1d7c96e, discarded good transitions of three logs of 600 steps:

| Log | Before and now | 1d7c96e | Repair |
|---|---|---|---|
| The controller restarts at another minute after 2 h, with the setpoint in every fifth row | 574 | 299 | The previous phase expires after 12 steps, and its row must have the required values of the row that it replaces |
| A complete export at 2:30, beside one on the multiples that lacks 20% of its rows | 598 | 406 | `list_fine_periods` requires several rows per step in one file |
| 10 s rows stamped 0 to 6 s late | 564 | 452 | `has_low_jitter` skips the search where a late row looks like a missing one |

Tests: `a_fine_log_follows_a_controller_that_restarts_at_another_minute`, `a_complete_export_fills_the_gaps_of_an_interleaved_one` and `jitter_of_over_half_the_row_interval_is_no_missing_row`.
The control is `a_fine_log_with_a_file_for_each_row_keeps_its_phase_after_a_gap`.

**Rejected.** Restoring the phase after jitter too cut a one-minute log that is stamped 4 to 12 s late from 4,521 to 2,199 transitions. Starting every off-grid log
at the first row after a multiple would shift a gapless log whose controller started at another minute.

**Tests.** `a_fine_log_returns_to_the_multiples_of_the_step_after_a_short_gap`, `a_fine_log_that_is_off_the_multiples_keeps_its_phase_after_a_gap`, and the property test
`every_row_is_used_or_counted`. The controls are
`a_logger_with_latency_or_a_new_phase_keeps_its_rows`, `rows_of_another_source_on_the_multiples_do_not_displace_an_export`,
`a_fine_log_with_latency_keeps_the_rows_before_the_first_punctual_one` and `a_fine_log_with_jitter_beyond_the_tolerance_keeps_its_transitions`.

**Cost.** The steps next to a missing row are dropped and counted. Transitions from 25,000 one-minute rows:

| Log | Before | Now |
|---|---|---|
| 1% of the rows lost | 4,979 | 4,904 |
| 20% lost | 4,593 | 3,326 |
| Stamped 4 to 12 s late | 4,521 | 4,510 |
| Stamped 0 to 59 s late, tolerance 30 s | 4,637 | 4,637 |

A log that lacks the row at every quarter hour keeps 200 of 600 steps. It had 598, all off the multiples. Two interleaved exports in one file count as one fine export.

**What remained.** A log that is off the multiples takes the phase of its first row after a gap of 12 steps, which is wrong if the controller kept running and each row repeats the setpoint.
A step or two before the end of the log or a long gap can keep another phase, since no whole step follows. Jitter beyond `timestamp_tolerance_seconds` still moves the phase; a larger tolerance prevents that. The expected failures were
`a_fine_log_that_is_off_the_multiples_keeps_its_phase_after_a_long_gap` and `a_fine_log_with_jitter_beyond_the_tolerance_keeps_its_phase`.

**Closed** by [the resampler](../../../decisions/import/resampler.md). Steps start on a fixed grid, whose offset is one value for the log. `a_fine_log_that_is_off_the_multiples_keeps_its_phase_after_a_long_gap` and `a_fine_log_with_jitter_beyond_the_tolerance_keeps_its_phase` pass.

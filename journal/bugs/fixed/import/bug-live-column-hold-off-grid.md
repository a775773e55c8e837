# A held column silenced live rows that were off the grid

Case: `live-column-hold-off-grid-silent`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** A long layout is 47 s off the multiples of the step, and one column has `hold_seconds`. The replay gave 200 rows.
`advise --live` printed none and exited with 0.

**Cause.** The assembler emitted only multiples of the step if any column was held. The fix for held rows had changed only import.

**Fix.** The assembler uses import's rule, `has_own_value`: unless every required column is held, the others give the rows their times. It
also aggregates the rewards of a step's lines, of which it had kept only the last.

**Test.** `a_held_column_leaves_live_rows_at_the_times_of_the_others`, and the property test
`import_replay_and_live_feeds_agree_at_any_row_rate_and_across_a_restart`.

**Cost.** None. A row with all of its sensors is now answered at once, and not when the next time arrives.

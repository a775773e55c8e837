# Held values moved, dropped or outlived rows

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

Holding put every log on multiples of the step, and knew only the updates that it could read.

| Case | How it showed | Fix | Test |
|---|---|---|---|
| `column-hold-drops-rows-uncounted` | One held column discarded 1,500 rows that were 47 s off the grid, uncounted | While a required column is not held, its times stay the rows' times | `one_held_column_keeps_...` |
| `held-reward-of-next-row` | Off the grid, each setpoint got the next row's reward | A step's rewards start at the row that supplied its action | `reward_stays_with_...` |
| `held-value-survives-lost-update` | A setpoint was held for days past a disconnect, or past a change in the repeated autumn hour | A long layout's line without a value ends the hold. An ambiguous update is unknown between its two times | `lost_update_ends_a_held_value` |
| `init-hold-corrupts-jittered-log` | `init` answered 6 s of jitter with `hold_seconds`, so rows were used twice or never | It proposes `timestamp_tolerance_seconds` | `test_draft_uses_each_row_of_a_jittered_log_once` in `tests/test_init.py` |

The last case's script now passes for another reason: the template asks questions first. The test uses a task without any.

**Cost.** A long layout that writes an empty value for "unchanged" now loses those steps, and the report counts them as invalid.

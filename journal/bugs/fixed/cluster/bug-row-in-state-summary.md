# An upload held a log row (`upload-holds-exact-log-row`)

Found by a tester of release 0.2.0.

**Symptom.** With a log of 289 rows whose first row was unusual, a mean in `visited_states` equalled that row in 20 of 24 uploads.

**Cause.** Rollouts start at log rows that are drawn with replacement, and the mixture counted 16 copies of one row as 16 rows.

**Fix.** Each rollout state carries the log row that it replays. A cluster needs 16 distinct rows, and its Gaussian takes
at most a sixteenth of its states from any one. Removing only equal states was rejected without a trial: the steps after a start replay the logged
disturbances exactly, with slightly different controlled values.

**Tests.** `copies_of_a_log_row_count_once_in_a_component`, `test_state_summaries_of_a_small_log_hold_no_row`. With one site and
reduced learner settings, the second passed without the fix, so it uses three sites and the defaults.

**Cost.** A Gaussian weights a row by its visits only up to that limit. No format changes.

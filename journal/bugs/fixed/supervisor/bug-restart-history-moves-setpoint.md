# History after a restart moved the setpoint beyond the trust region

Case: `restart-history-moves-setpoint`. **Found by** a tester of the plant's side.

**Symptom.** With `mean(outdoor, 100)` and a trial, `advise --live` gave 80.9 without a restart, and 75.3 after one with 100 rows of history.

**Cause.** A repeated row is recognized by a hash of its observations. After a restart the history's lags are unknown, so the rows counted as new and declined.
The policy's setpoints in them passed for the own controller's, and the baseline moved to them. Without a trial, history older than a block was always observed again.

**Fix.** If a process starts with a row from before the stored state, it supervises with a temporary copy. The stored state returns, with the copy's fallbacks,
when the feed reaches its time or turns out to run in real time. Saves meanwhile keep the stored state.

**Rejected.** Hashing only the readings still fails for a historian's other rounding, and for history that is longer than the stored hashes.

**Tests.** `history_that_a_restarted_feed_repeats_does_not_change_the_supervisor`, `a_clock_that_was_set_back_during_a_restart_is_no_history`.

**Cost.** If the clock was set back during the restart, the supervisor forgets the first one or two steps after it.

# One punctual row erased a trial's record (punctual-row-erases-trial-record)

Found by a tester of the unreleased 0.3.0.

**Symptom.** A feed was always over two steps late, and the operator rounded the advice. The first punctual row deleted every
block and advised period since the process had started.

**Cause.** All rows before the first current one counted as history for the task's lags, unless the plant followed the advice
exactly.

**Fix.** The warm-up also ends, with its records kept, once rows have arrived in real time for a step. A looser comparison of
setpoints was rejected, because an operator may follow the advice only every few hours.

**Test.** `a_punctual_row_of_a_delayed_feed_erases_no_block`.

**Cost.** History at the start of a delayed feed stays on record as advised, as it did while no row was punctual.

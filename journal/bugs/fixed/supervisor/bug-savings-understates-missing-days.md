# `missing_days` omitted gaps that covered no whole block (savings-understates-missing-days)

Found by a tester of the plant's side.

**Symptom.** With six daily exports absent, `missing_days` was 5.00.

**Cause.** It counted only blocks without any usable row, and steps beyond the task's range.

**Fix.** It also counts the gaps inside blocks, between the trial's first and last usable row, except while the plant is stopped.
The case now gives 6.02. A whole block without a usable row counts as before, since a flow meter stuck at 0 looks like a stop.

**Test.** `gap_within_a_block_is_missing_but_a_stop_is_not`.

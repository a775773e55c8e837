# One stale timestamp erased a trial's samples (K5)

Found by a reviewer of release 0.2.0.

**Symptom.** One row that was 20 days old reduced 1,500 stored samples to 1.

**Cause.** The window was truncated at the row's time, and only rows a year older were refused.

**Fix.** Already fixed by the supervisor of 0.3.0: `SeriesState::advance_clock` declines a row that is more than a block older
than a confirmed one, before it reaches any record.

**Test.** `a_stale_row_changes_no_record_of_a_trial`.

**Cost.** None.

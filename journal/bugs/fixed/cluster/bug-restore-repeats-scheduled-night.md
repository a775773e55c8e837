# A restore repeated a scheduled night (restore-repeats-scheduled-night)

Seen once by a tester of the unreleased 0.3.0, and reproduced on the ledger.

**Symptom.** A night ran after the backup. A restore before its finish-by time started it again.

**Cause.** The planner knew a night only by its run's record, which the sites do not return.

**Fix.** A start before the restore is skipped if a returned version of a run without a record was published after it.

**Test.** `restore_repeats_no_night_whose_versions_the_sites_return`.

**Cost.** A manifest names no trigger, so a lost manual run that published after the start time also counts as that night's run.
A night of which no version returns still runs again.

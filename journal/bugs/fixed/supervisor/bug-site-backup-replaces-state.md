# A site's backup replaced the only good copy of a trial's state

Case: `backup-replaces-trial-state-with-damaged-file`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** After policy.trial.json was zeroed, or lost and started anew, the next `backup` replaced an archive with 26 blocks by one
with none.

**Cause.** The guard asked only whether the file exists, and ignored the supervisor's state.

**Fix.** The site's states must parse, and have every block and advised period that the archive's have.

**Test.** `test_backup_is_not_replaced_after_a_state_was_damaged_or_started_anew`.

**Cost.** A trial that is deliberately started anew needs another backup directory.

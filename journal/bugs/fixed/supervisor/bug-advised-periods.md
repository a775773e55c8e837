# A restart erased the advised periods (restart-erases-advised-periods)

Found by a tester of the unreleased 0.3.0.

**Symptom.** After a restart of `advise --live`, the next derivation took advised rows for the plant's own operation, and
ended the adoption.

**Cause.** `SupervisorState::restore_from` did not copy `advised_periods`, so the first save dropped them.

**Fix.** It copies them, also under another task or other equipment.

**Test.** `advised_periods_survive_a_restart_and_a_new_task`.

**Cost.** None.

# `runs wait` failed during a restore

Case: `runs-wait-fails-during-restore`. **Found by** a tester of the operator's tools. 0.2.0 has it too.

**Symptom.** It exited with "run 2 does not exist", although the next run succeeded.

**Cause.** It took the last number plus 1 for the next run, and the restore then skipped the numbers of the lost runs.

**Fix.** It waits until the status shows a later run, and then for that one.

**Test.** `test_wait_for_the_next_run_skips_the_lost_runs`.

**Cost.** None.

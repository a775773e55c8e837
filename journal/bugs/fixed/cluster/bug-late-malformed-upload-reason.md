# A malformed upload that was also late got `run_finished`

**Found by** the history checker of an earlier tester, run by a tester of the fixes (C9, C33). It was never released.

**Cause.** An upgrade cancels the run and changes the layout of uploads, so valid late uploads looked malformed. The remedy dropped
`malformed` for every finished run.

**Fix.** It is dropped only for a run that an upgrade cancelled.

**Tests.** `malformed_upload_keeps_its_reason_after_the_run_ends`, and `tests/operations/test_upgrade.py` for the other side.

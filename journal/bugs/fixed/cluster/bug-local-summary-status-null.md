# docs/local.md did not say that a night without a run has the status `null`

**Found by** the tester of the operator's tools, who expected `failed`.

**Cause.** `status` is the run's, and no run exists if the cluster refuses to start one. `error` and the exit status report the failure.

**Fix.** The document has the case. The value stays, since 0.2.0 wrote it too and scripts may test for it.

**Test.** `test_night_that_cannot_start_does_not_report_the_previous_run`, unchanged.

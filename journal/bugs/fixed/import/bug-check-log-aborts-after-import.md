# `check-log` aborted after the import under a limit on the address space

Case: `check-log-aborts-after-import`. **Found by** a tester of the fix for [on-change-log-memory](bug-on-change-log-memory.md). Release 0.2.0 has it too.

**Symptom.** 22 tags and 100,000 steps ended in `SIGABRT` under a limit of 160 MB, and 200 observations in 8,000 rows under 200 MB.

**Cause.** `measure_variation` allocates by sampled rows times columns, and only the import checked its memory.

**Fix.** A trial allocation precedes it. If that fails, `check-log` prints the import's report, and says how much memory the variation needs.

**Test.** `test_a_log_is_reported_although_the_variation_analysis_does_not_fit`.

**Cost.** The bound of 192 bytes per value is the regressions' worst case with a margin (a first count of 112 missed a transposed copy, and the wide log still aborted),
so the variation is left out of some reports where it would fit.
Fitting a site model has no such check.

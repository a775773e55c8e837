# Rounding errors stopped a run while a replica was down

**Found by** a tester of [the fix that caused it](bug-leader-keeps-outdated-check.md). It was never released.

**How it showed.** Two replicas scored version 0 as 1e-9 and 2e-9, and the run waited for the third.

**Cause.** The tolerance between replicas' scores was only relative.

**Fix.** Scores within 1e-6 also agree. The gate's 2% is unchanged.

**Test.** `rounding_errors_in_a_score_of_zero_do_not_stop_a_run_while_a_replica_is_down`.

**Cost.** Scores below that size no longer expose an outdated check. Larger noise still counts as a conflict, and delays the run.

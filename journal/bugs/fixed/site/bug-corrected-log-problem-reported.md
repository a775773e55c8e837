# A site reported the problem of a log that was already corrected

**Found by** a tester of the operator's tools, as `local-reports-corrected-problem`.

**Symptom.** A site trained on its corrected log, but `report.html` and `plant.html` still named the previous night's missing
column.

**Cause.** After a start or a run, the heartbeat took its problem from the stored policy record, although the derivation that
replaces it was pending. `local` then kept that heartbeat's problem.

**Fix.** The heartbeat has a record's problem only if this process has stored a derivation since the last run.

**Test.** `test_problem_of_a_corrected_log_is_not_reported_while_the_next_derivation_is_pending`. The report of problems at the
end of a short run of `local` now has a test too: `problem_is_reported_for_a_run_that_ends_before_the_first_periodic_report`.

**Cost.** A problem that only the derivation finds is absent from the heartbeat until the derivation has failed again.

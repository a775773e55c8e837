# After a restore, `status` said that no site was merged

**Found by** a tester of the unreleased 0.3.0: `status-false-after-restore`.

**Symptom.** Every site "was never merged in run 1", although its uploads were.

**Cause.** The run's versions were counted back from the latest version, which belonged to a run that the ledger lacked.

**Fix.** A run from before the restore is not diagnosed.

**Tests:** `test_restored_cluster_reports_what_may_be_outdated_and_blames_no_site`.

**Cost.** None.

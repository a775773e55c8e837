# A restore lifted a plant's veto

**Found by** a tester of the unreleased 0.3.0: `restore-lifts-veto`.

**Symptom.** A plant that was flagged after the backup gave setpoints again seconds after the restore.

**Cause.** The agent took the restored ledger's diagnosis, which was older than its own.

**Fix.** Polls mark the diagnosis as outdated until a version of the new epoch has merged the site. An outdated diagnosis
can add a fault, but not end one.

**Tests:** `restored_cluster_ends_a_fault_only_after_another_merge`, and
`test_restored_cluster_reports_what_may_be_outdated_and_blames_no_site`.

**Cost.** A new field in the poll. A fault in the backup that ended later applies again for one night.

# An archive was never complete again after an abandoned recovery from it

Case: `abandoned-recovery-demotes-archive`. **Found by** a tester of the operator's tools.

**Symptom.** A later recovery from the current archive skipped the numbers, and waited for every replica.

**Cause.** A repeated recovery was complete only if the archive had the same end as before.

**Fix.** It needs the same epoch and the same sites, which suffices for every majority to include a witness of the abandoned epoch; see the [decision](../../../decisions/cluster/archive-outage-witnesses.md).

**Test.** `test_archive_is_complete_after_an_abandoned_recovery_from_it`.

**Limit.** After a change of the sites, the numbers continue only if all sites report.

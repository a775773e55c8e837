# A restore reused the versions of sites that its backup lacked

**Symptom.** The restore ended without the sites that enrolled after the backup, and the cluster published other versions under their numbers.

**Fix.** Since the [decision log](../../../decisions/cluster/decision-log.md), a recovery waits for the sites of the winning chain. An [archive](../../../decisions/cluster/archive.md) has every enrolment and version.

**Limit with a backup alone.** The backup and the reports of its sites are the same in these histories, and the recovery must end in the first:

1. The backup's sites go offline, and the cluster is lost.
2. They go offline. Enough new sites enrol for a quorum, and get a version. The cluster is lost, and the new sites stay silent.

A waiting period covers no offline site.

**Tests.** `test_loss_of_every_replica_loses_nothing_although_no_site_has_the_last_decisions`. The model shows the limit in
`recovery_from_a_backup_cannot_know_two_enrolments_that_no_reporting_site_has`.

# A revocation or an enrolment during a recovery removed the witnesses of an outage

Cases: `reenrolled-witness-reuses-version-number` and `revoked-witness-reuses-version-number`. **Found by** a tester of the operator's tools.

**Symptom.** A recovery from an archive that was behind continued the numbers, and two versions got second hashes.

**Cause.** Every majority of the archived sites has a witness (see the [decision](../../../decisions/cluster/archive-outage-witnesses.md)). The recovery counted a majority of the present ones, so a new key's empty history counted, and a task without sites needed no report.

**Fix.** After such a change, a source is complete only if over half of each task's earlier sites have reported with their earlier keys. Otherwise the recovery waits for the other sites, and skips.
A change of a site no longer makes it wait once all have reported.

**Tests.** `test_report_with_a_new_key_does_not_confirm_that_the_archive_is_complete` and `test_numbers_skip_if_the_recovery_revokes_every_site_of_a_task`.

**Cost.** `Start` has the field `rule_revision`, so that the log of an earlier recovery replays unchanged.

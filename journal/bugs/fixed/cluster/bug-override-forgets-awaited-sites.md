# An override during a restore forgot the awaited sites that the backup lacked

Case: `override-forgets-awaited-sites`. **Found by** a tester who followed a lead of the operator's tools' tester.

**Symptom.** A restore waited for two sites that had enrolled after the backup. They fell silent, and `override-quorum` ran. The restore then ended without them, and versions 4 to 6 got second manifests.

**Cause.** `start_epoch` took the awaited sites only from the enrolled ones.

**Fix.** It keeps those of an unfinished restore too. One node applies `StartEpoch` and the others get a snapshot, so the rule needs no new ledger version.

**Test.** `override_during_a_restore_keeps_waiting_for_a_site_that_the_backup_lacks`. **Cost.** The restore waits for those sites, as it did before the override.

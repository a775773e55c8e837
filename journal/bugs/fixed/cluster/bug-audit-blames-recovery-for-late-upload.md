# A site's audit reported a late upload that a recovery lost as a violation

**Symptom.** `test_restore_recovers_newer_versions_from_the_sites` failed in 1 of 24 runs under load: "the upload of round 9 is missing from the cluster".

**Cause.** A receipt has no epoch, so the audit dates it by its `target_round`. An upload that arrives after the seal of round 9 targets round 10, which the recovered
cluster opens when its numbers continue.

**Fix.** An upload of an earlier epoch's round may also target the current epoch's first round. The current epoch rejects every upload of such a round, so no accepted one is excused.

**Test.** `restore_excuses_no_upload_that_the_new_epoch_acknowledged`.

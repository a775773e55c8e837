# After a site's restore, an earlier upload's effects stood for a later one

**Fixed** with the [site lease](../../../decisions/site/site-lease.md): the site no longer records its uploads' effects. The lease has the fleet's signs, and each derivation
compares the present log with them. `test_clearance_covers_only_the_effects_that_agree_with_its_merge` restores a backup from before the first upload. The rest of this entry describes release 0.3.0.

**Found by** the tester of [the fix for reversed meters](bug-merged-site-adopts-reversed-meter.md), which caused the refusal below. No release has that.

**Symptom.** A site was backed up, uploaded an effect with the other sign, and was restored. Until the next run, it refused the release on its correct log, and adopted it on the reversed log of the backup.

**Cause.** An entry of `uploaded-effects.json` had only a first round, so it also stood for the rounds after the backup.

**Fix.** The entry also has its last round. For a later round without an entry, the release's signs apply.

**Tests.** `test_restored_site_ignores_the_effects_of_an_earlier_upload` and `entry_covers_only_its_own_rounds_and_task`.

**Cost.** One small durable write for each round at a site, instead of one for each run. A plant that only a merge after the backup had cleared of a held release's signs refuses until the next run.

**Still open.** An upload before the file's first entry still counts as trained on the current log, because earlier builds recorded none. That includes a restore of a backup from before the site's first upload.
Until a merge judges a new upload, such a site can adopt the release on a reversed log. No fix was tried. The expected failure is `backup_from_before_the_first_upload_has_no_effects_for_it`.

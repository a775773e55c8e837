# After a rotation, a restore did not wait for sites that enrolled after the backup

**Found by** a tester of the operator's tools, in the unreleased 0.3.0. 0.2.0 has it too.

**Symptom.** The sites got 403, the restore ended without them, and the next run used their versions 4 to 6 again.

**Cause.** The middleware refused the replaced authority's certificate before `SiteCaller` could call `await_site`.

**Fix.** `await_refused_site` makes the restore wait. The request is still refused.

**Test.** `test_restore_after_a_rotation_waits_for_a_site_that_enrolled_after_the_backup`.

**Cost.** Until the epoch's first version, a thief of the replaced authority can make a restore wait, or begin again and cancel the run, under invented
names. `finish-restore --force` ends that for good.

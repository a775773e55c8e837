# After a recovery, no withdrawal reached a site with a full disk

Case: `full-disk-blocks-withdrawal-after-recovery`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** The withdrawn policy acted until its lease expired.

**Cause.** Every poll got `decisions_required` until the site had reported, and a report needs the new authority on disk.

**Fix.** A site that cannot report polls without its decisions. That reply can only narrow the lease. If the cluster refuses that poll too, the lease ends.

**Test.** `test_withdrawal_reaches_a_site_that_cannot_store_the_recovered_authority`.

**Cost.** Such a site polls twice a second, and its lease is not renewed.

# A late site with a lost release ignored the recovered cluster's releases

Case: `site-with-lost-release-ignores-later-releases`. **Found by** a tester of the fixes to the recovery.

**Symptom.** The site kept running that release, and ran it again after a withdrawal that a further release had followed.

**Cause.** Only it had seen the release, whose number was above the recovered ones. A site installs only a higher number, and a withdrawal undoes only lower ones.

**Fix.** The signed records that a late site returns raise the ledger's last release number. The next release or withdrawal then follows the lost one, which the site runs until then.
A withdrawal from before the site's return has a lower number, so the lease compares its time with that of an unknown release.

**Test.** `test_site_replaces_a_lost_release_with_one_that_has_a_lower_number` and `withdrawal_ends_a_lost_release_with_a_higher_number`.

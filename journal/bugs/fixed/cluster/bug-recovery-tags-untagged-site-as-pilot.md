# A second recovery made an untagged site a pilot

Case: `recovery-tags-untagged-site-as-pilot`. **Found by** a tester of the fixes to the recovery.

**Symptom.** A recovery lost a tagged invitation, and the site enrolled without a tag. The next recovery gave it the tag and the candidate.

**Cause.** The [chain's row](bug-recovery-restores-removed-pilot.md) outlasted the invitation.

**Fix.** The end of a recovery deletes the row of each site that it does not know.

**Test.** `test_second_recovery_keeps_the_tags_of_a_site_whose_invitation_the_first_has_lost`.

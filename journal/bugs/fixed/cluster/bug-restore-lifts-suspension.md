# A restore lifted a suspension that the backup held

**Found by** a tester of the unreleased 0.3.0: `restore-lifts-saved-suspension`.

**Symptom.** A suspended site enrolled again after the backup. After the restore, its next enrolment made it active.

**Cause.** The returned revocation of the replaced key overwrote `suspended` with `revoked`.

**Fix.** If the returned list shows the site as enrolled, `RETAINED_SUSPENSIONS` keeps the suspension until its next enrolment or revocation.

**Test:** `suspension_in_the_backup_outlasts_a_lost_enrolment_but_no_revocation`.

**Cost.** A new table in ledger version 3. The site is listed as `revoked` until it enrols.

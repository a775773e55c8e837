# A list of 0.2.0 lifted a suspension that the backup held

**Found by** a tester of the unreleased 0.3.0: `old-list-lifts-saved-suspension`. 0.2.0 has it too.

**Symptom.** Under 0.2.0, a suspended site enrolled again after the backup. After the restore, its next enrolment made it active.

**Cause.** The fix in `bug-restore-lifts-suspension.md` needs `enrolled_sites`, which a list of 0.2.0 lacks.

**Fix.** A list without `epoch` retains the suspension of every site whose key it revokes.

**Test:** `suspension_in_the_backup_outlasts_a_lost_enrolment_in_a_legacy_list`.

**Cost.** A suspended site that the lost 0.2.0 cluster revoked also needs `sites resume` after its next enrolment.

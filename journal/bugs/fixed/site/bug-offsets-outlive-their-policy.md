# A trial kept the offsets of a vetoed or rolled-back policy

**Found by** a reviewer of release 0.2.0: K11.

**Symptom.** The supply was 3.8 K below the operator's under a policy, and still 3.4 K below after its veto.

**Cause.** A change of policy moved the old policy's deviation into the trial's offsets, whatever the reason for the change.

**Fix.** The supervisor restarts its trust region at a veto, a missing file or a rollback. That missed a withdrawal or rollback
that a later release had replaced before the next row, as when `control` was stopped in between. A policy file therefore names
the last undone release before it, in `last_undone_release`, and a higher number restarts the region too.

**Tests.** `a_veto_a_withdrawal_and_a_rollback_end_the_offsets`,
`later_version_ends_the_offsets_only_after_another_undone_release`, and
`test_missed_reversal_applies_before_the_next_release_arrives_and_survives_a_restart`.

**Cost.** The region also restarts after the rollback of a release that this plant never ran.

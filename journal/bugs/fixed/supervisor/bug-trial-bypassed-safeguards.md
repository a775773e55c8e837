# A trial bypassed the safeguards

Cases: K9, K10, K12, K13, K16, `flagged-site-adopts`. **Found by** a reviewer and a tester of release 0.2.0.

**How it showed.** A measured saving disabled the veto for good, and a trial ran under a veto, on unfamiliar readings, or with
unbounded offsets. The shared policy acted live. A flagged plant adopted its policy.

**Cause.** A trial had its own decision path, and the derivation never saw the merge's flag.

**Fix.** Already fixed by [the supervisor](../../../decisions/supervisor/supervisor.md) and the three verdicts. Adoption no longer reads a trial's saving. The
case passes unchanged.

**Test.** K9, K10: `a_veto_a_withdrawal_and_a_rollback_end_the_offsets`, `shuffled_setpoints_claim_no_gain`. K12:
`a_drifting_or_missing_reading_is_declined_in_a_trial`. K13: `without_an_amplitude_only_the_site_policy_acts`. K16:
`the_shared_policy_never_acts`. The flag: `reversed_meter_is_not_adopted_and_only_a_wrong_log_vetoes`.

**Cost.** See the supervisor's entry.

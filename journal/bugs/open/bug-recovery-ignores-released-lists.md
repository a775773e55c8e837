# A recovery ignores the signed lists of release 0.3.0 (open)

**Known issue (lost or forked data).** If a cluster is lost before it has run this release, `recover` returns none of the versions, withdrawals
and revocations after its backup. Repeat those, or restore with 0.3.0 and upgrade afterwards.

**Found by** the author of the decision log, and by its tester with the released binary. It is a regression.

**Symptom.** A revoked site was active again, and the withdrawn version was the release, though every site held `revocations.bin`.

**Cause.** Sites return only `decisions.bin`, which begins with the upgrade's checkpoint. The code that verified the earlier lists is deleted.

**Mitigation.** `recover` warns, releases are held, and no plant installs one until `releases resume`.

**Expected failure.** `test_recovery_returns_a_withdrawal_from_a_site_without_a_decision_log`.

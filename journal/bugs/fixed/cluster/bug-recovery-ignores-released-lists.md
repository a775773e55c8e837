# A recovery ignored the signed lists of release 0.3.0

**Found by** the author of the decision log, and by its tester with the released binary. It was a regression.

**Symptom.** A cluster was lost before its upgrade. After `recover`, a revoked site was active, the withdrawn version was the release, and the later versions were missing, though
the sites held all of it.

**Cause.** Sites returned only `decisions.bin`, which begins with the upgrade's checkpoint.

**Fix.** A site without a chain returns its manifests and `revocations.bin`. The ledger verifies them with the backup's signing keys. Versions and releases are adopted while it has
no chain, and withdrawals and revocations take the path of any losing chain's. If a site reports a later release than the recovered one without a signature, that one stays withheld after `releases resume`.

**Tests.** `test_recovery_returns_the_decisions_that_release_0_3_0_has_signed`, on files that the released binary wrote, and `recovery/earlier_releases.rs` in the ledger's tests.

The former expected failure deleted `decisions.bin` at a site of this release, which therefore had no signed text at all. That site cannot be told from one that invents a withdrawal.
The scenario remains as `test_release_stays_withheld_if_only_a_site_without_a_decision_log_has_seen_its_withdrawal`.

**Limit.** The runs of the returned versions are lost, and with them a changed task. A backup of release 0.1.0 has no key that could verify anything.

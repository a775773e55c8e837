# A run without the suspended sites lost its version numbers

Case: `suspended-sites-reuse-version-number`. **Found by** a tester of the fixes to the recovery.

**Symptom.** The archive and three of five sites were unreachable, and the operator suspended those sites. The other two completed a run. After the loss of all replicas, the three reported to a recovery from the archive, and versions 2 and 3 got second hashes.

**Cause.** The archive ended without an active run, and so appeared complete. The round's quorum was of the sites in the lost history, and the recovery's majority of those in the archive, so the two were disjoint.

**Fix.** During an outage, a run publishes nothing before half of the archived sites have stored a decision that the archive lacks. See [the decision](../../../decisions/cluster/archive-outage-witnesses.md).

**Tests.** `no_recovery_from_an_unreachable_archive_uses_a_published_number_again`, `tests/operations/test_archive_outage.py`, and the chain model's `--archive`.

**Cost.** The case's run now waits for one of the three sites or for the archive, and fails after the quorum timeout. The ledger has further commands and tables within version 6.

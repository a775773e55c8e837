# An outage from before the upgrade gave version numbers a second hash

Case: `upgrade-during-outage-reuses-version-number`. **Found by** a tester of the fixes.

**Symptom.** The archive became unreachable under 0.4.0. After the upgrade, a run published while two of three sites were suspended and offline. A recovery from the archive with those two used the numbers again.

**Cause.** Only the suspension of the archive demands witnesses, and 0.4.0 had made it.

**Fix.** An archive whose ledger precedes version 6 counts as a backup. That also covers what 0.4.0 itself has published during the outage. See [the decision](../../../decisions/cluster/archive-outage-witnesses.md).

**Test.** `numbers_skip_if_the_archive_ends_before_the_upgrade_that_demands_witnesses`, and the model's flaw `no-ledger-version-check`.

**Cost.** A recovery from an archive that 0.4.0 wrote last waits for every replica, and continues the numbers only if all sites report.

# After an upgrade from 0.2.0, a running agent did not fetch the signed list

**Found by** a tester of the restore fixes.

**Symptom.** A withdrawal under 0.2.0, an upgrade, and a restore before the next run or release: the withdrawn release was current again.

**Cause.** A poll carries the signed list only if the revision has changed. The list of 0.2.0 has no releases, and the upgrade kept the revision.

**Fix.** The revision includes the ledger's version.

**Test.** `upgrade_of_the_ledger_changes_the_revision`.

**Cost.** One more reply to each site's poll.

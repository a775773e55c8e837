# An initial version's number could return after a recovery from a stale archive

**Found by** a developer, in the [fix for active runs](bug-stale-archive-reuses-version-number.md).

**Symptom.** A run started a new policy while the archive and over half of the sites were unreachable. After the loss of all replicas, a recovery without the other sites used that version's number again.

**Cause.** A round needs 60% of the sites, but an initial version needed none, so no reporting site revealed it.

**Fix.** It waits for the [witnesses of the outage](../../../decisions/cluster/archive-outage-witnesses.md) too. The copy with which an experiment starts [needed a further step](bug-experiment-version-number-after-stale-archive.md).

**Test.** `no_recovery_from_an_unreachable_archive_uses_a_published_number_again`.

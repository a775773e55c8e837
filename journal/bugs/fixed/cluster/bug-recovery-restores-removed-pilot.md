# A recovery from a backup made a former pilot one again

**Found by** the developers, who first recorded it as a [limit](../../../decisions/cluster/staged-releases.md#tags-and-recovery).

**Symptom.** After `releases resume`, a site whose tag had been removed since the backup got the candidate. Pilots that were chosen since got none.

**Cause.** Tags grow with the fleet, so the chain of decisions omits them.

**Fix.** The chain has a row for each site with the staging policy's tag, and the end of a recovery sets that tag from these rows. Other tags have no effect, and stay as in the backup.
The first staging request after an upgrade proposes `RecordPilots`, so earlier logs replay unchanged.

**Rejected.** One row with all pilots: tagging 750 sites one at a time would make each site store megabytes. Only a digest: it reveals the loss, but returns nothing.

**Tests.** `test_recovery_keeps_the_staging_and_the_pilots_and_withholds_the_candidate`, which had required the removed tag, and `test_recovery_returns_pilots_that_were_chosen_after_the_backup`.

**Cost.** Every site stores the pilots' names, with one record for each change of them.

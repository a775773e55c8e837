# A site that had seen only the copy of a skip got older versions, and never trained again

Case: `site-with-skipped-copy-never-trains`. **Found by** a tester of the operator's tools.

**Symptom.** A recovery from a complete archive skipped to version 1,000,000, which one site saw, and never reached the archive. A second recovery continued with version 2. That site uploaded nothing from then on.

**Cause.** The copy that follows a skip needed no witnesses. The model excepted this, and so hid that an agent cannot return to a lower number.

**Fix.** The copy waits for the witnesses, or for the archive, like every other version; see the [decision](../../../decisions/cluster/archive-outage-witnesses.md). Until then a poll names no version, as during the recovery. The model's exception is gone.

**Rejected.** Skipping again when that site returns: only the first version of an epoch may skip, which every agent verifies. Never accepting an archive twice brings back the [gap after a repeated command](bug-repeated-recover-distrusts-current-archive.md).

**Tests.** `test_copy_of_a_skip_waits_for_witnesses_so_that_a_second_recovery_stays_above_it`, and the model's flaw `early-copy`.

**Cost.** `versions list` has the copy only once half of the sites have polled, if the archive is unreachable.

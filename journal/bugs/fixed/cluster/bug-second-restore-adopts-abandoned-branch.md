# A second restore adopted versions that the first had abandoned

**Found by** a tester of release 0.2.0: `second-restore-adopts-abandoned-branch`.

**Symptom.** The cluster adopted versions 4 to 6, refused their replacement 194, and lost the version that the plants ran.

**Cause.** Agents returned every manifest of their history, and the ledger kept the first chain that fitted.

**Fix.** An agent returns only the ancestors of its head. That alone fails if a site was offline since the first restore, so
a signed manifest of a later epoch also replaces the adopted versions after its parent. Versions with an upload list or a
release are never replaced.

**Tests:** `second_restore_replaces_the_versions_that_the_first_abandoned` in the ledger's tests.

**Cost.** None.

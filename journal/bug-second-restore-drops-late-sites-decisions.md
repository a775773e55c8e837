# A second restore drops a late site's withdrawal and revocation (open)

**Found by** a tester of the restore fixes.

**Symptom.** Only one site stores a revocation and a withdrawal, and goes offline. A forced restore, a key revocation, a backup and a restore of that
backup follow. When the site returns, its list is ignored and then overwritten, so the other plants keep the withdrawn policy.

**Cause.** `UNREPORTED_SITES` exempts a late site from the newer signing keys. It does not apply during a restore, and the end of that restore
overwrites it with the newer number of keys.

**Not fixed** for lack of time. A fix needs a number of keys for each site, and must defer that list's reversals, since a restore keeps only the
releases of the newest epoch's list.

**Test.** The expected failure is `late_site_returns_its_revocation_after_two_restores_and_a_rotation`.

# A second restore drops a late site's withdrawal and revocation

**Found by** a tester of the restore fixes.

**Symptom.** Only one site stores a revocation and a withdrawal, and goes offline. A forced restore, a key revocation, a backup and a restore of that
backup follow. When the site returns, its list is ignored and then overwritten, so the other plants keep the withdrawn policy.

**Cause.** `UNREPORTED_SITES` exempts a late site from the newer signing keys. It does not apply during a restore, and the end of that restore
overwrites it with the newer number of keys.

**Fix.** The end of a restore keeps the sites that an earlier one missed, each with its earlier number of keys (`EARLIER_KEY_COUNTS`). A site sends its
lists again once a restore has ended, before it overwrites them, so no rule for a running restore was needed. One lower number for all sites was rejected,
since it would exempt those that only the second restore missed.

**Tests.** `late_site_returns_its_revocation_after_two_restores_and_a_rotation` and
`second_restore_exempts_only_the_site_that_the_first_one_missed_from_the_newer_key`. The tester's script passes too.

**Cost.** A new table. Such a list applies at the end of the second restore, which until then also waits for a site that the list revokes.

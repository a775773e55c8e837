# A needless signing key discarded a late site's withdrawal

**Found by** a tester of the unreleased 0.3.0: `upgrade-key-discards-late-withdrawal`.

**Symptom.** After a forced restore of a 0.2.0 backup and one run, the withdrawal and revocation that a late site returned had no effect.

**Cause.** A ledger without an access hash always added a signing key, which had not signed the site's list.

**Fix.** The leader adds no key until the authority has been rotated or an identity revoked.

**Test:** `test_revocation_and_rotation_each_add_a_signing_key` requires a single key before either event.

**Cost.** None. A 0.2.0 backup with a revoked identity or a rotated authority still gets a new key, since the old one may be stolen.
After that, only a site that the restore [still awaited](bug-forced-restore-ignores-late-withdrawal.md) can return a list.

# Data directories and backups of 9dd7eef did not open

**Found by** a tester of the restore fixes.

**Symptom.** A ledger that commit 9dd7eef had stored failed with `cannot decode RotatedKeys`.

**Cause.** [The attestation of epochs](bug-newer-backup-refuses-restored-history.md) added a field to that positional record.

**Fix.** The record has its earlier layout, and each key's epoch is in a table of its own. No other change since 9dd7eef affects its data: the new
commands are appended variants, the new tables have unused prefixes, the new JSON members have defaults, and `Restore::confirmed_epochs` needs
format 3, in which 9dd7eef wrote no `Restore`.

**Test.** `record_of_the_rotated_keys_is_unchanged`.

**Cost.** A key that 9dd7eef added has no epoch, so sites cannot attest a history that lacks it. As in 9dd7eef, that history is refused.

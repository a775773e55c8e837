# A flipped format byte keeps a replica failed

J33, noted by the reviewer of the libraries in [library-assumptions.md](../../../decisions/cluster/library-assumptions.md).

**Symptom.** With one bit flipped in the version byte of `log.redb` or `ledger.redb`, the replica stayed failed until its state was
deleted by hand. Conversely, a file of a later redb format counted as corrupt, so a downgrade would set every replica's state aside.

**Cause.** redb interprets the version before it verifies the header's checksum. Versions 1 and 2 are "upgrade required", and any
other but 3 is "corrupted".

**Fix.** The header holds the version twice. Copies that differ are corruption, and the replica rejoins. Equal copies of a later
version are an error that discards nothing. Flipping each of the header's 2,560 bits found no other error that is not classed as corruption.

**Tests.** `flipped_format_version_is_corruption` and `later_format_version_is_no_corruption`.

# A Raft file that grew again after a compaction stopped its writer

**Found by** the seeded simulation, in one of its first four seeds on real storage. No release had it.

**Symptom.** redb panicked with "Cannot shrink with writable pages outstanding", and the log's writer stopped.

**Cause.** The backend ignores redb's truncations, so that the disk reserve stays, but it reported the file's real length. redb then took a growth within that length for a truncation, which it
does not allow during a transaction.

**Fix.** The backend reports the length that redb has last set.

**Test.** `promises_hold_on_real_storage_with_torn_and_lost_writes`.

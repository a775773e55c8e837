# A replica resumed from a memory snapshot forgot acknowledgements

**Symptom.** a and b committed an entry while c was down. a stopped, and b was put back to a snapshot of its disk and its memory. b and c elected a leader without the entry.

**Fix.** With an [archive](../../../decisions/cluster/archive.md), that leader finds its segment taken, applies nothing, and the two continue from the archive.

**Limit without one,** or for a snapshot from a time without one. b and c have the same memory, disks and messages in these histories, and must elect a leader in the first:

1. b is paused while c is down. a commits nothing and stops. b resumes, and c starts.
2. b's snapshot is taken. a and b commit. a stops, b resumes from the snapshot, and c starts.

**Rejected.** A jump of the clock as a sign: a guest's clock is usually corrected later. The VM generation ID: Linux does not expose it.

**Tests.** `entry_survives_a_memory_snapshot_while_its_other_holder_is_down`, and the fault `resume_memory_snapshots`.

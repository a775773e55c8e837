# A recovery from a stale archive ignored a surviving replica

Case: `stale-archive-ignores-surviving-replica` and `stale-archive-recovery-skips-surviving-replica`. **Found by** a tester of the operator's tools, and by a tester of recorded histories.

**Symptom.** A withdrawal and a revocation that only one replica had were undone, although it took part in the recovery.

**Cause.** An unreachable archive cannot record that it is behind, and a complete source asked no replica.

**Fix.** Every recovery asks every replica. One that is late offers its replaced states by itself after the end. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_surviving_replica_returns_what_an_unreachable_archive_lacks`.

**Cost.** A recovery from a complete archive waits 20 s for a replica that was not started.

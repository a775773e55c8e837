# A leader that could not use the archive kept the leadership

Case: `leader-without-archive-keeps-leadership`. **Found by** a tester who checked the recorded histories of 0.4.0.

**Symptom.** With one replica down and the leader's mount lost, nothing committed, although a majority reached the archive.

**Cause.** Only the leader writes the archive, and it cannot suspend it while a replica is down. That was no cause to step down.

**Fix.** A leader whose archive has failed for 10 s without a suspension yields to a replica that reports no such failure. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `test_leader_without_the_archive_yields_while_another_replica_is_down`.

**Cost.** None for an archive that can be suspended.

# A leader's full disk stalled a run

Case: `full-leader-disk-stalls-run`. **Found by** a tester of the core of 0.4.0.

**Symptom.** With a reference log that the leader had not loaded, no round opened, although both followers had space.

**Cause.** The reference needs a copy of the task on the leader's disk, but a full disk was no cause to step down.

**Fix.** A leader with a full disk yields to a replica with space, if there is one. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `leader_with_a_full_disk_is_replaced`.

**Cost.** One election, also for a task that needs no such copy.

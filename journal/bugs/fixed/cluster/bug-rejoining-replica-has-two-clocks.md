# A rejoining replica's wrong clock moved the cluster's time

Case: `rejoining-wrong-clock-ends-run`. **Found by** a tester of the core, in a random campaign with wrong clocks. Release 0.2.0 has it too.

**Symptom.** One of three replicas returned with an empty disk and a clock 25 hours ahead. A run with two hours left ended at once as `deadline_reached`, and released its version.

**Cause.** In the joint configuration of its promotion, the replica is a voter under its old and its new ID. Two right and two wrong readings have no majority, so the median of all applied.

**Fix.** `list_distinct_voters` gives each replica one reading. `Status::get_voters` is unchanged, since exclusions and transfers of the leadership need the IDs.

**Elsewhere.** The comparisons of task files count such a replica twice too, for the moment of the promotion. By reading, they then need three of four answers, which delays or repeats a step.

**Test.** `replica_with_two_ids_has_one_clock`. **Cost.** None.

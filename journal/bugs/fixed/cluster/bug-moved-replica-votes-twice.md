# A moved replica and its original both voted

**Symptom.** A replica hung, and its directory was started at another address. The original resumed behind a partition. Each formed a quorum with one peer,
and they published different versions under one number.

**Cause.** Each recovery has a generation, and since 0.3.0 peers refuse a sender with an earlier one. But the copy raised its generation only after its fence, so a peer that
was cut off at that moment still accepted the original.

**Fix.** The copy raises it first. The barrier's entry or the second poll then carries it to every node that the fence relies on. With an [archive](../../../decisions/cluster/archive.md), two quorums
cannot fork in any case.

**Rejected.** A new ID at each new address: a cluster whose addresses all change would have no quorum to admit them.

**Tests.** `every_peer_has_superseded_the_original_before_its_copy_resumes`, `original_that_returns_after_its_directory_has_moved_joins_no_quorum` and
`replica_that_runs_twice_forks_nothing`.

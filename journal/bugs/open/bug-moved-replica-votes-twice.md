# A moved replica and its original both voted (partly open)

**Known issue (lost or forked data).** If a replica's directory is started at another address while the original only hangs, a
peer that was cut off at that moment can still form a quorum with the original. Stop the original first.

Case: `moved-replica-votes-twice`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** A replica hung, and its directory was started at another address. The original resumed behind a partition. Each formed a quorum with one peer,
and they published different versions under one number.

**Cause.** Each recovery has a generation, but a node compared its own with the known one only at its start, and peers never did.

**Fix.** Each request carries the sender's known generations. A node refuses calls from a superseded sender, answers none once it is superseded itself, and
then recovers again, which waits while the copy runs. A superseded node's report no longer changes the address of its ID.

**Rejected.** A new ID at each new address needs no memory at the peers. But a cluster whose addresses all change would have no quorum to admit them.

**Test.** `original_that_returns_after_its_directory_has_moved_joins_no_quorum`.

**Cost.** About 14 bytes for each known node ID in every request between nodes, and one field in a report. Replicas of 0.2.0 ignore both.

**Remains, by reading.** A peer that has heard of the copy from nobody, because it was cut off at the moment of the copy's start, still accepts the original.

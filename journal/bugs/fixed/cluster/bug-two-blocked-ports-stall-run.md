# A leader with two half-broken links kept the leadership

Case: `two-blocked-ports-stall-run`. **Found by** a tester who checked the record of requests under faults.

**Symptom.** The leader had lost one follower's API port and the other's Raft port, and repeated a merge without end.

**Cause.** A score needs a follower with both links, but the leader counted only API links.

**Fix.** It counts the followers that have both links to it in both directions. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `leader_that_accepts_no_raft_connection_is_replaced` covers the count, but not this pair of faults.

**Cost.** One election.

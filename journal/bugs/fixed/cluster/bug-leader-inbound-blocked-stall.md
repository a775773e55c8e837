# A leader that accepted no connections kept the leadership

Case: `leader-inbound-blocked-stall`. **Found by** a tester who checked the recorded histories of 0.4.0.

**Symptom.** With a firewall before the leader's ports, nothing committed for 100 s, while every node was ready.

**Cause.** Raft's heartbeats use the leader's connections, and reads and proposals the follower's. The leader tested only its outgoing links.

**Fix.** A ping's reply names the voters that the node cannot reach on either port. A leader that no majority reaches steps down, and a follower that cannot reach its leader is not ready. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `leader_that_accepts_no_raft_connection_is_replaced`.

**Cost.** One election.

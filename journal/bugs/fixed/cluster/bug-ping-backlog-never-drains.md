# After one missed ping, the replicas kept counting each other as unreachable

Case: `ping-backlog-never-drains`. **Found by** a tester of the limits of 0.4.0.

**Symptom.** After a stall of 3 s on links of 220 kB/s, only 504 of 1,500 sites stayed live, and the leadership moved 5 times in a minute.

**Cause.** A ping's reply held every heartbeat since the last answered one, and had to arrive within 1 s. So each failure enlarged the next reply.

**Fix.** A ping has no heartbeats. They have their own requests, in pages of 256 that time out only without progress. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `backlog_drains_in_bounded_pages_also_after_a_restart_of_the_source`.

**Cost.** Four more small requests a second to each peer. The internal ping has another format.

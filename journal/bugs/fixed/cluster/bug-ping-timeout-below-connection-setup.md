# With round trips of 0.4 s, an idle cluster changed its leader without end

Case: `ping-timeout-below-connection-setup`. **Found by** a tester who checked the record of requests under faults.

**Symptom.** After a restart, no replica ever answered a ping in time.

**Cause.** A new connection takes three round trips. The ping's timeout of 1 s closed it, so each ping needed another.

**Fix.** A late ping continues for up to 8 s, and pings have their own connections, so the next one finds an open connection. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `replicas_answer_pings_although_a_handshake_exceeds_their_timeout`.

**Cost.** One more connection to each peer.

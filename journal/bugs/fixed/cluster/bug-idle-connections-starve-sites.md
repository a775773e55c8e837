# Idle connections kept sites out

**Symptom.** With a limit of 20,000 open files and 25,000 sites, [67 sites](../../../measurements/where-the-time-goes.md) were acknowledged only after 90 s, and their round did not seal.

**Cause.** A site keeps two or three HTTP/1 connections. A node near its limit refused new connections, but closed no idle one.

**Fix.** From 85% of the limit on, each new connection closes the one that has been idle longest. This replaces the rule that closed an upload's connection.
A client keeps at most two idle connections to a node.

**Not built.** One HTTP/2 connection for each site. On a slow link its polls and pings would queue behind the upload in one send buffer, and the
[failover](../../../decisions/cluster/client-failover.md) would take that for a silent node.

**Test.** `test_idle_connections_make_room_for_a_new_client`.

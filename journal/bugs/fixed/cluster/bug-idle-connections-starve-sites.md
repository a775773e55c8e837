# Idle connections kept sites out

**Symptom.** With a limit of 20,000 open files and 25,000 sites, [67 sites](../../../measurements/where-the-time-goes.md) were acknowledged only after 90 s, and their round did not seal.

**Cause.** A site keeps two or three HTTP/1 connections. A node near its limit refused new connections, but closed no idle one.

**Fix.** From 85% of the limit on, each new connection closes the one that has been idle longest. This replaces the rule that closed an upload's connection.
From 1,000 sites on, a site also needs only [one connection](../../../decisions/cluster/shards.md).

**Test.** `test_idle_connections_make_room_for_a_new_client`.

# Idle connections can keep sites out

**Known issue (stalls and crashes).** A node near its limit on open files refuses new connections, but closes no idle one. With a limit of 20,000, a night of 20,000 sites ran, and
one of 25,000 stalled. Raise the limit to three for each site of the node.

**Symptom.** [67 sites](../../measurements/where-the-time-goes.md) were acknowledged only after 90 s, and their round did not seal.

**Cause.** A site keeps two or three HTTP/1 connections.

**Next step.** Close the connection that has been idle longest before refusing one, or multiplex each site's requests.

**Expected failure.** `test_idle_connections_make_room_for_a_new_client`.

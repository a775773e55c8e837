# A revoked certificate opens unlimited connections

K33, found by a reviewer of release 0.2.0 who read the code.

- **Cause:** requests were authorized, but connections were not counted, so a revoked key could exhaust a node's descriptors.
- **Fix:** already part of 0.3.0. api/connection_limits.rs allows a site 64 connections, and a revoked key 4.
- **Test:** `test_connections_are_limited_for_each_key`.
- **Cost:** a connection above the limit closes the key's oldest one.

# One site's unfinished request bodies exhausted a node's memory

Case: `unfinished-bodies-exhaust-node-memory`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** Each HTTP/2 connection with unfinished polls took 150 MB, and the node aborted during the seventh.

**Cause.** The limits of 64 connections, 64 streams and 2 MB multiplied.

**Fix.** A site's key has 64 requests in progress over all its connections, and one with a body of over 64 KiB that is no upload. Others get `busy`. See [the decision](../../../decisions/cluster/caller-budgets.md).

**Test.** `unfinished_bodies_beyond_a_sites_limits_are_refused_while_another_site_is_served`.

**Cost.** A client with more concurrent requests must repeat them.

# Hosted sites that shared a slow uplink stalled their uploads

Case: `shared-uplink-collapses-uploads`. **Found by** a tester of the agent of 0.4.0.

**Symptom.** 20 sites behind 256 kbit/s got no acknowledgement in 210 s.

**Cause.** Every upload started at once and seemed idle, so each site sent pings on new connections, and abandoned its upload after 18 s.

**Fix.** The sites of one process admit uploads at the rate of their acknowledgements, and ping no node that has just answered one of them. See [the decision](../../../decisions/cluster/shared-uplink.md).

**Test.** `uploads_fill_a_slow_link_without_timeouts_and_hardly_wait_for_a_fast_one`.

**Cost.** On a fast link, a burst of 120 uploads takes about seven round trips instead of one.

# A large fleet's sites kept returning to shards that could not serve them

Case: `unready-shards-trap-sites`. Case: `unreachable-shards-trap-sites`. **Found by** a tester of the core. With 1,050 sites, three shards that the leader could not reach, or four that the sites could not, made rounds of 5 s last 37 to 103 s. The replicas were healthy, and 0.4.0 recovered.

**Cause.** Each failover forgot the failures that were over 15 s old, and shards rank first. Three slow failures take longer than that, so the first shard was preferred again before the site had used a replica for long.
A demotion also ended when the node answered a ping, which a shard without a leader does.

**Fix.** Only the first failure of a series forgets old ones, and a replica's failure forgets no shard's. A demotion ends when the node is ready. See [the design](../../../decisions/cluster/overload.md).

**Test.** `site_stays_with_the_replicas_after_every_shard_has_failed_slowly`.

**Cost.** The first failover still takes about 10 s for each shard, and delayed one round by 30 to 40 s. During a series of failures, a site can avoid a node that has returned until its next probe, for up to 90 s.

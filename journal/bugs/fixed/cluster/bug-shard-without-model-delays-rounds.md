# A node that could not call the replicas kept its sites

Case: `shard-without-model-delays-rounds`. **Found by** a tester of the core. A shard's connections to the replicas' API ports were dropped, and its Raft links worked. Its sites then delayed every round.

**Cause.** It answered polls and was ready, but could fetch no model. Each site waited for its download's timeout, and returned to the shard later.

**Fix.** A node that has a Raft quorum, but has reached too few replicas' API ports for 5 s, adds `Pessimist-Avoid` to its replies. A large fleet's sites do not return to a node that sends it.

**Test.** `follower_without_api_links_sends_its_sites_away_and_refuses_to_score`.

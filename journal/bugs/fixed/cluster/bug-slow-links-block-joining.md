# A wiped replica never rejoined over slow links

Cases: `wiped-replica-never-joins-on-slow-links`, `slow-links-block-membership-changes`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** The cluster committed at round trips of 0.8 and 1.2 s. At the first, a replica with an empty disk reported that it waited
for the two others, which were ready. At the second, no learner was promoted and no node removed: "only 1 of the 3 future voters answer".

**Cause.** Timeouts that did not grow on slow links:

- A node measured only the links to its stored voters. An empty one has none, so a new connection's three round trips had to fit in 2 s.
- A voter counted as live if its last acknowledged heartbeat was under 1 s old. That age is one to two round trips.
- A request for the other replicas' tasks had 5 s, and a call to the leader 10 s, whatever the links.

**Fix.** A node without voters measures the links to its configured peers. A voter is live within the leader's lease, and the other timeouts
grow with the lease. The two cases now rejoin in 35 and 41 s.

**Test.** `wiped_replica_on_slow_links_finds_the_cluster_and_becomes_a_voter`.

**Cost.** A dead voter counts as live for 1.2 s instead of 1 s, and for 4.8 s on slow links. There, a call to the leader can take 40 s to fail.

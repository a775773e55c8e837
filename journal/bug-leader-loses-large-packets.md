# A leader whose large packets were lost kept its term

Cases `leader-loses-large-packets` and `leader-cannot-replicate-large-entry`. **Found by** a tester of the core. 0.2.0 has both.

**How it showed.** Behind a path MTU black hole, the leader published nothing during a run. On an idle cluster, one 3 kB entry blocked every later
change. Two replicas were healthy, and the leader reported no problem.

**Cause.** Pings and heartbeats are small, and nothing else counted as evidence that a leader works.

**Fix.** Each case is now judged by the work itself:

- Two failures to store a version blob, without a successful step between them, are an impairment in `maintenance/leadership.rs`. Full disks do not count,
  and a slow copy [does not fail](bug-slow-links-discard-copies.md).
- `commit_watchdog.rs` suspends the leader's appends and heartbeats for 6 s when its commit index has stayed behind its log for 15 s. A transfer would not
  work, since the successor needs the last entry. It acts only if the other voters that answer form a majority, and its times grow on slow links.

**Tests.** `leader_that_cannot_deliver_a_model_is_replaced` and `leader_that_cannot_replicate_a_large_entry_is_replaced`.

**Cost.** If every replica has the fault, the leadership keeps changing while a model or an entry waits. A stall of most disks for 15 s can cause an election.

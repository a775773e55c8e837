# One site's large heartbeat stalled the cluster, even after its revocation

Case: `large-heartbeat-stalls-cluster`. **Found by** a tester of the core of 0.4.0.

**Symptom.** On links of 10 Mbit/s, one poll with 2 MB in `task_checks` moved the leadership every 15 s, and no round opened.

**Cause.** `truncate_texts` omitted two fields, as it had [omitted another](bug-large-heartbeat.md), and pings carried the heartbeats.

**Fix.** Pings carry no heartbeat. The function bounds both fields, and names every field in a pattern, so that a new one does not compile without a decision. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `forwarded_heartbeat_has_a_bounded_size`.

**Cost.** A node keeps 900 bytes of each task's problem.

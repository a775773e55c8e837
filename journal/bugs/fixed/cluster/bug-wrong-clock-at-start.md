# A node that starts with a far-off clock stays out

J34, found by a reviewer of release 0.2.0 in docs/coordinator.md.

**Symptom.** A replica that started with its clock a year behind or ten years ahead never joined. After a power loss the other two
waited for its report, so nothing committed.

**Cause.** Until it has the cluster's time, a node checks certificates against its own clock. It refused every connection, including
the pings that carry the time.

**Fix.** A node without the cluster's time after 2 s asks the replicas for it, on connections that verify the authority and the
revocations but not the validity period. They carry nothing else. It takes the time by the same rule as from pings: that of an agreeing
majority, or of a replica that has the cluster's time.

**Rejected.** Starting from a stored time, which is wrong after a long shutdown, and would have the Raft port accept expired certificates.

**Test.** `test_replica_that_starts_with_a_clock_outside_the_certificates_takes_part`.

## Two replicas without the third

If only two of three run, both have just started and their clocks disagree, neither knows which is wrong. They committed nothing if one clock was outside the
certificates, and started no scheduled run if the clocks differed by over 5 s.

**Fix.** A node whose clock is outside a replica's certificate takes that replica's time provisionally. That confirms nothing, so it stores no certificate and accepts no schedule.
The planner starts and ends a run by the earliest clock of a majority. One of those is right, so neither happens early.

**Rejected.** Taking the earliest clock for the whole process: the node with the right clock would refuse every newer certificate. Skipping the validity check between
nodes: a leader that is ten years ahead would stamp the ledger with that time.

**The limit.** Replica a shows 01:00 and b 00:00. In one history it is 01:00 and b is behind. In the other it is 00:00 and a is ahead. Both exchange the same messages, so
a run that is due at 01:00 starts an hour late in the first or an hour early in the second. It starts late, until the third replica returns.

**Tests.** `test_two_restarted_replicas_commit_although_one_clock_is_outside_the_certificates`, `test_two_restarted_replicas_start_a_run_that_is_due_on_both_clocks` and
`clock_that_may_be_ahead_starts_and_ends_a_run_that_much_later`.

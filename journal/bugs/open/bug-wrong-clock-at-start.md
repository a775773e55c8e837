# A node that starts with a far-off clock stays out (partly open)

**Known issue (stalls and crashes).** Two of three replicas that start without the third start no scheduled run if their clocks
differ by over 5 s, and commit nothing if one's clock is outside the certificates' validity.

J34, found by a reviewer of release 0.2.0 in docs/coordinator.md.

**Symptom.** A replica that started with its clock a year behind or ten years ahead never joined. After a power loss the other two
waited for its report, so nothing committed.

**Cause.** Until it has the cluster's time, a node checks certificates against its own clock. It refused every connection, including
the pings that carry the time.

**Fix.** A node without the cluster's time after 2 s asks the replicas for it, on connections that verify the authority and the
revocations but not the validity period. They carry nothing else. It takes the time by the same rule as from pings: that of an agreeing
majority, or of a replica that has the cluster's time.

**Rejected.** Starting from a stored time, which is wrong after a long shutdown, and would have the Raft port accept expired certificates.

**What remains.** If only two of three replicas run, both have just started and their clocks disagree, neither knows which is wrong.

**Test.** `test_replica_that_starts_with_a_clock_outside_the_certificates_takes_part`.

**Expected failure.** `test_two_restarted_replicas_commit_although_one_clock_is_outside_the_certificates`. With equal clocks, the two commit.

**The schedule (open).** A reader of the code found the same cause with clocks that differ by only over 5 s. The two replicas commit, but start no scheduled
run until the third returns or a clock is corrected, and `status` says so. Starting when both clocks are due was not built: the run's
finish-by time could not be applied either. Expected failure: `test_two_restarted_replicas_start_a_run_that_is_due_on_both_clocks`.

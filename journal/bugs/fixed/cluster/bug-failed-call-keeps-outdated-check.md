# One failed call let a leader keep an outdated check

**Found by** a run of CI, in which `leader_waits_for_the_only_current_replica_if_that_cannot_lead_at_once` scored 100 instead of 200.

**Cause.** The [comparison of the replicas' scores](bug-leader-keeps-outdated-check.md) gave each replica one call, and left out a replica whose call
failed. The run's own calls get three attempts, so the outdated check then scored the run. The test makes the current replica fail once. Usually the
search for a successor consumes that failure. If the replica is not yet listed as a successor, the comparison does. That order is inferred from the
code; two failures in a row give the same wrong score every time. The leader's own call and the comparison for a majority had the same mistake.

**Fix.** `retry_check` gives every call of a comparison the same three attempts.

**Tests.** `failed_call_on_the_only_current_replica_does_not_keep_the_outdated_check` and
`failed_call_on_any_replica_does_not_skip_the_comparison_of_scores`. Both fail without the fix.

**Regression (hung-leader-check-retried).** A tester of the fix saw a hung leader use 12 to 15 timeouts: the comparison ignored the leader's failure, and the
step made three more attempts. That failure now ends the step, which passes the leadership on even if the log has changed.
`leader_whose_command_fails_asks_for_a_successor_after_three_attempts` shows it.

In four later runs of that case the former leader got 4 to 6 calls, probably some as a follower.

**Cost.** Where the task directories differ, a follower whose command always fails delays a comparison by two more calls and 2 s. If it hangs while the third
replica is down, each comparison takes three timeouts instead of one.

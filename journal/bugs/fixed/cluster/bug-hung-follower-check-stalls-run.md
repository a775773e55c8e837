# A command that hung on one follower delayed every run

Case: `hung-follower-check-stalls-run`. **Found by** a tester of the core. 0.2.0 does not have it.

**Symptom.** The reference command appends to a log, and hangs on one follower. Each run's first round opened after 240 s instead of at once.

**Cause.** The log makes the leader [compare scores](bug-leader-keeps-outdated-check.md). It asked the followers in turn, and waited for each one's timeout.

**Fix.** The leader also asks the next follower once a call has taken 5 s plus twice the time of its own, and stops at a majority.
The calls do not start together, since replicas on one machine can share a scratch file.

**Test.** `test_command_that_hangs_on_a_follower_does_not_delay_the_run`.

**Cost.** Each comparison that asks the hung follower first still takes those seconds longer.

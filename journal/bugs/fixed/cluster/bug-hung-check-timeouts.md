# A hung check cost more than two timeouts in a task's first round

Case: `hung-check-exceeds-two-timeouts`. **Found by** a tester of release 0.2.0.

**How it showed.** The round was refused 7.1 timeouts after its seal. On 0.2.0 this also overran the run's finish-by time.

**Cause.** The merge ranks up to seven candidates for the first policy with the check, and continued after each timeout.

**Fix.** A timeout ends the ranking. If no candidate had a score by then, that timeout is the round's check failure, so the leader spends
one timeout and the other replicas' trial a second. Each round starts the ranking at another candidate, so a check that hangs on only
one of them does not refuse every round.

**Tests.** `crates/round/tests/round/hung_check.rs` injects the timeouts. `timeout_ends_a_hanging_command` shows that a real command gives that
error, and `driver_does_not_repeat_a_failed_check` that the driver adds no call. They replace one cluster test, whose healthy calls
had to finish within its 3 s timeout.

**Cost.** A check that hangs on one candidate leaves the later ones unranked, or refuses that round. One that starts to hang in the middle
of the ranking costs three timeouts in that round.

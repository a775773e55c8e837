# A process ended when its output could not be written

**Found by** a developer, whose test of a full disk also limited the agent's output file. A tester of release 0.2.0 had found
it in `control`: the case `log-write-failure-panics`, which now passes.

**Symptom.** The agent never reported, and so applied no rollback.

**Cause.** `tracing-subscriber` reports a failed write with `eprintln!`, which panics if stderr fails too.

**Fix.** `log_internal_errors(false)`, for all commands.

**Test.** `test_rollback_applies_while_the_history_cannot_be_extended`.

**Cost.** Lines that cannot be written are dropped.

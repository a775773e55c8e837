# Tests continued in the middle of a policy's installation

**Found by** a developer who looked for intermittent tests, by delaying the agent's `fsync` of `released/` by 1 s through `LD_PRELOAD`.

**Symptom.** Seven cases of three tests in `tests/operations/test_agent_recovery.py` failed with a `TypeError`, because `policy show` had no `latest` record.
Without the delay they passed, also on two CPUs of a loaded machine.

**Cause.** `wait_for_policy` returned when `released/release.json` named the version. The agent writes `latest/` after that, and the tests paused or stopped it, or read
that record, in between. Some other tests had their own wait for the record.

**Fix.** `wait_for_policy` also waits for the lock of the data directory, which the agent holds for both writes. The product and the assertions are unchanged.

**Test.** None of its own. The seven cases pass with the delay.

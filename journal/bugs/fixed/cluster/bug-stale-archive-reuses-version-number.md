# A recovery from a stale archive gave a version number a second hash

**Found by** a [tester of the archive](../../../measurements/promise-check-of-the-archive.md), and first recorded as a limit.

**Symptom.** The archive was unreachable, one site saw a version, and all replicas were lost. That site was late for the recovery, which used the number again.

**Cause.** The archive appeared complete, so the numbers continued with over half of the sites.

**Fix.** If the archive ends during a run, the numbers continue only when all sites have reported. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_numbers_continue_beside_a_silent_site_only_if_no_run_was_active`.

**Cost.** After the loss of all replicas during a run, one silent site delays the recovery by `--wait`, and the numbers then skip.

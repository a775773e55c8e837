# An interrupted `recover --abandon` deleted the cluster directory's keys

Case: `interrupted-abandon-deletes-authority`. **Found by** a tester of the operator's tools.

**Symptom.** The next command deleted the kept files before all of them were back.

**Cause.** It took the restored operator credentials for those of a recovered cluster that works.

**Fix.** One rename decides the abandonment, and each later command of the cluster directory completes it. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_interrupted_abandonment_can_be_repeated`.

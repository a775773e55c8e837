# A recovery accepted another cluster's replaced state

Case: `replaced-state-of-other-cluster-accepted`. **Found by** a tester of the operator's tools.

**Symptom.** `recover` wrote the other cluster's ledger into this cluster's directories.

**Cause.** Only the data directory around a replaced state names the cluster. The sources that `--other-disk` adds were not checked at all.

**Fix.** The check reads that directory too, and covers every source.

**Test.** `test_replaced_state_of_another_cluster_is_refused`.

# A new node warned that it discarded its state

**Found by** the developers' [scenarios](../../../measurements/scenario-coverage.md), in 4 of 12 new nodes.

**Symptom.** A node that had started before `nodes add` logged "discarding the Raft state" at its admission.

**Cause.** The leader had refused its first ID, so it took a new one by the path of a removed replica.

**Fix.** A state without a log is deleted without that warning, as when a node leaves an epoch.

**Test.** `test_node_that_has_waited_for_its_admission_reports_no_discarded_state`.

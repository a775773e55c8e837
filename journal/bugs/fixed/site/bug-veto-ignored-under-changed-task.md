# No veto reached a plant while the runs trained another task

**Found by** a tester of the site agent.

**Symptom.** After a change of `discount` and a rollback, a plant with `wrong_unit` gave trial setpoints on 547 of 1,000 rows.

**Cause.** The agent discarded each diagnosis unless the last run's task had the release's hash.

**Fix.** Under a task with another hash, a run can make the finding stricter, but cannot end another task's finding.

**Test.** `merge_of_other_inputs_adds_a_fault_but_ends_none` in crates/agent.

**Cost.** A fault in a column that only the new task reads also vetoes the earlier release. That veto lasts until
a run of either task reports no fault.

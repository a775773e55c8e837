# A rollback installed a vetoed release without its veto

**Found by** a tester of the fix in bug-veto-ignored-under-changed-task.md.

**Symptom.** A sensor had a wrong unit. After a run without that sensor, a release or withdrawal, and a rollback, a trial gave setpoints on 547 of 1,000 rows.

**Cause.** The agent had one diagnosis for all tasks, and the second task's release or a withdrawal cleared it.

**Fix.** A release takes its task's finding from `task-findings.json` (bug-repaired-plant-keeps-veto-under-changed-task.md), also without the cluster.

**Test.** `rollback_restores_the_fault_of_its_task` in crates/agent.

**Cost.** After a rollback, a plant that was repaired under another task stays flagged until a run of the restored task. A flag that an earlier agent had already cleared is not restored.

**Regressions, found by the tester of this fix.**

| Case | Cause | Repair | Test |
|---|---|---|---|
| `rollback-during-run-lifts-veto` | During a run of another task, its harmless finding replaced the fault of the restored release's task | Only a stricter finding does | `rollback_during_a_run_of_another_task_keeps_the_fault_of_its_task` |
| `downgrade-lifts-veto` | An outdated `task-findings.json` outranked the stored flag | The agent discards a file that lacks that flag | `findings_without_the_stored_fault_are_outdated` covers the comparison; only the finder's script covers the start |

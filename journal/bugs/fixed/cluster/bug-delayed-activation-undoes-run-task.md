# A delayed activation undid `runs start --task FILE`

Case: `delayed-activation-undoes-run-task`. **Found by** a tester of the fixes to the ledger.

**Symptom.** A delayed `PUT /v1/active-task` or `PUT /v1/schedule` arrived during that run and succeeded. The run released the narrow policy, but the wide task stayed active.

**Cause.** The start of a run with a chosen task only read the [subject](../../../decisions/cluster/request-subjects.md) of the task.

**Fix.** It writes that subject, so the delayed request gets 409.

**Test.** `tests/operations/test_delayed_task_activation.py`.

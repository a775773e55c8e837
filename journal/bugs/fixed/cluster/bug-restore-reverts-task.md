# After a restore, the schedule returned to a replaced task

**Found by** a tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** After the last backup, the operator narrowed an action's range and set the schedule again. After a restore, the next night trained the old task, and the plants
installed a policy with the old range.

**Cause.** A schedule holds its task's text, and sites do not return schedules.

**Fix.** If the release has another task than the schedule, and a lost run has published that task since the schedule was set, each start is recorded as a failed run
that asks for `schedule set`. A lost run that released nothing does not count, since it may have been an experiment. Putting the returned task into the schedule was
rejected: the ledger cannot know whether the operator had done so.

A withdrawn release counts too, which the fix first missed (withdrawal-lets-schedule-revert-task, found by its tester). A withdrawal during the restore names the
backup's version, and so hid the returned release (withdrawal-during-restore-reverts-task, found by a later tester of the operator's tools). The guard now also reads the release before the last withdrawals and rollbacks,
since a rollback hid it too (rollback-lifts-schedule-guard, found by the next tester). An earlier release counts only if its own run was lost, since an ordinary rollback otherwise failed the night
(rollback-long-after-restore-fails-night, found by a third).

**Test.** `restored_schedule_does_not_return_to_a_task_that_the_lost_history_replaced`.

**Cost.** An operator who had kept the old schedule on purpose loses a night, unless they set it again after the restore.

**Left open in 0.3.0.** `cluster create --from-backup` installs the backup's task, and `runs start` trains it. That cannot be told from a deliberate return to it. The expected failure is
`manual_run_after_a_restore_does_not_release_the_replaced_task`.

A rollback before the loss also lifts the guard, since sites do not return the release that it undid. Its run then looks like an experiment. The expected failure is
`rollback_before_a_restore_does_not_return_the_schedule_to_the_replaced_task`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. The schedule and the active task are decisions, and return with the chain. Test: `every_kind_of_decision_returns_and_numbers_continue`.

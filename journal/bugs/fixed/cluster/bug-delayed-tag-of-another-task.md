# A delayed tag could undo its removal

**Symptom.** If one of two `sites tag` commands had `--task`, a delayed request of the first could undo the second. A site that was no pilot any more then got the candidate.

**Found by** reading, in the [check of tasks and shards](../../../measurements/promise-check-of-tasks-and-shards.md).

**Cause.** A request can tag the sites of any task, but each task has its own record of a subject's last change.

**Fix.** A change of tags outdates the requests about staging in every task.

**Test.** `delayed_tag_cannot_undo_a_removal_that_named_another_task`.

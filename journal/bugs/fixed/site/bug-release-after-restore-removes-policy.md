# Releasing a recovered version removed every plant's policy

**Found by** a tester of release 0.2.0: `release-after-restore-removes-policy`.

**Symptom.** After a restore had lost the version's run and a change of the task, `releases create` made every agent delete
its policy.

**Cause.** The agent stored the scheduled task over the right one, without comparing its hash.

**Fix.** It takes the task with the manifest's hash from its own files or the schedule. Without one, the installation fails
and is retried, and the earlier policy stays.

**Tests:** `test_release_whose_task_the_restore_lost_keeps_its_policy`.

**Cost.** None.

# After a change of the task's name, `local` failed with a message about a hash

Case: `local-renamed-task-fails-every-night`. **Found by** a tester of the operator's tools, in 0.4.0.

**Symptom.** Every later night failed.

**Cause.** The proposal selected no task, so it created a second one.

**Fix.** It selects the cluster's task, which can be renamed until it has a release.

**Test.** `test_task_can_be_renamed_until_it_has_a_release`.

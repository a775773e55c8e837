# `local` left a rolled-back policy in its output

Case: `local-keeps-rolled-back-policy`. **Found by** a tester of the operator's tools.

**Symptom.** After an edit of the task and a rollback to the earlier task's release, `OUT/policy.onnx` was still the rolled-back policy. 0.2.0 has the bug too.

**Cause.** `local` wrote the file only for a release of the night's task, and removed it only if there was no release.

**Fix.** The file is always the release in effect. The summary still reports no `released_version` for another task's release.

**Test.** `test_rollback_to_a_release_of_another_task_replaces_the_shared_policy`.

**Cost.** None.

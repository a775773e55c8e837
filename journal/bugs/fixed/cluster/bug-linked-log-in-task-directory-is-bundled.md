# A linked log was bundled if the task's directory was the log directory

Case: `linked-log-in-task-directory-is-bundled`. **Found by** a tester of the operator's tools.

**Symptom.** With `logs = ["."]`, a viewer could download `north.csv` if it linked to a file without a log's extension.

**Cause.** In that layout only a name shows a log, and only the link's target was tested.

**Fix.** There, the target of each link with a log's name is private too.

**Test.** `test_bundle_omits_a_linked_log_whose_target_has_no_extension`.

# `backup` failed if a file of the task directory disappeared

**Found by** a tester of the operator's tools. It was a regression against 0.2.0, which saves no task.

**Symptom.** With a reference command that deletes its temporary files, 13 of 40 backups on the leader failed during a run. With an editor's dangling link, all did.

**Cause.** `copy_directory` treated every entry as a readable file or directory.

**Fix.** It skips what has disappeared or is no regular file, and returns the dangling links. `backup` fails for such a link only if the earlier backup has its target,
which may be on an unmounted disk. `cluster create` still refuses it: a warning there, which the fix first had, broke `test_failed_node_creation_can_be_repeated`.

**Tests.** `copy_omits_a_socket_and_reports_a_dangling_link`, and the end of `test_backup_keeps_a_task_that_has_run_after_the_nodes_own`.

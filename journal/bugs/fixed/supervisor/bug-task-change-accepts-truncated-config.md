# A task change applied a truncated config

**Found by** a tester of the clients, in the code.

**Symptom.** `control` refused a site.toml that had lost its last limits. At the next change of the task it accepted that file, and controlled the plant without them.

**Cause.** Each task got a new watcher of the limits, which took the file as it was for complete.

**Fix.** One watcher follows the file across tasks, and checks the limits that the new task still has. The plant's own controller acts until the file is complete, or `control` is restarted.

**Tests.** `test_a_task_change_accepts_no_truncated_config` and `no_part_of_a_file_lifts_a_limit_at_a_task_change`.

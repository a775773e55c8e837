# A leader whose task directory hung kept leading

Cases: `leader-with-hung-task-directory` and `hung-tmpdir-stalls-run`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** The leader's task directory stopped answering, like a share without its server. No version was published, the run passed
its finish-by time, and `status` showed no problem.

**Cause.** The check's timeout covers only the wait for its process, and a file operation has none. Only the data directory was probed.
Three handlers also read task.toml on the runtime's own threads, so a few requests for the next task could block the whole node.

**Fix.** Each node repeats a run's file operations every 3 s. If one takes over 8 s, the node reports `task_directory_hung`, passes the leadership
to a replica that does not, and answers 503 where it needs the directory. It stays ready, because it still stores uploads and votes.
The handlers read on blocking threads.

**The temporary directory.** A later tester of the core hung the leader's `TMPDIR`, through which a reference command gets its policy, with the same result. The probe now
creates a file there if the task has a command, and the problem names the directory that hangs. The test is `test_hung_temporary_directory_of_the_reference_command_is_reported`.

**Limit.** If every replica's directory hangs, the run waits [until its finish-by time](bug-run-overruns-finish-by.md). The problem is reported.

**Test.** `leader_whose_task_directory_hangs_reports_it_and_passes_the_leadership`.

**Cost.** One more kind of problem in the API and the metrics, and a probe that keeps an automounted directory mounted.

# The agent's idle threads could hide a hung import

**Found by** a developer, when `test_site_whose_first_import_blocks_stops_setting_the_pace` timed out in a run of the whole suite.

**Cause.** A first cycle counts as hung if the agent's other threads use under 10 ms of CPU time in 20 s. Those included the pool that polls the policy's files. On a loaded machine, it used 5.7 ms
at 1c7819f and 9.3 ms at 3868320, so it could pass the limit by itself.

**Fix.** Only the threads of the running jobs count. They are found by their name in `/proc/self/task`, which the threads that a job starts inherit. A higher limit would only have moved the problem.

**Test.** `only_a_jobs_threads_count_as_background_work`. The test that failed is unchanged.

**Cost.** One small read of `/proc` for each thread and heartbeat. Without `/proc`, a first cycle of over 20 s stops setting the pace.

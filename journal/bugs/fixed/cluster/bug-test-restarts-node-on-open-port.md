# A cluster test restarted a node whose port was still open

**Found by** a developer, in one run of the full suite beside another.

**Symptom.** `run_ends_at_its_finish_time_while_every_task_directory_hangs` failed with "Address already in use".

**Cause, by reading.** The tests' nodes share one process. A stopped node's listener stays open in a child that another test has forked but not yet
executed, or in a runtime thread that outlasts the 500 ms of the shutdown. A real node's exit closes it. The failure was not reproduced.

**Fix.** `stop_node` waits until both of the node's ports refuse connections, and fails if they stay open. No assertion or limit has changed.

# One node's outdated task.toml changed the cluster's task

Case: `recopied-node-reverts-task`. **Found by** a tester of release 0.2.0.

**How it showed.** A replica was rebuilt from the directory of `cluster create`. The next run used that old task and released it.

**Cause.** `runs start` and `schedule set` read the task on whichever node answered.

**Fix.** That node compares its task with those of the replicas. If they differ and each has been run, the one that ran last is current.
If one has never run, the request is refused with the nodes' names. A majority vote was not enough: two rebuilt nodes would win, and a
half-installed new task would be ignored silently.

**Test.** `run_gets_the_current_task_from_a_node_with_an_outdated_one`.

**Cost.** Without `--task`, the answering node needs API links to a majority of the replicas, and waits up to 5 s for a hung one.

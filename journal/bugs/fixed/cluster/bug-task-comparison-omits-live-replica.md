# One missed ping left a replica out of the comparison of tasks

**Found by** a developer: `run_gets_the_current_task_from_a_node_with_an_outdated_one` failed once on an overloaded machine. Its output was lost,
and it had two ways to fail. This one was inferred from the code, and reproduced with a delayed link.

The other was the test's own. Its client made one attempt at one node, and took the 503 of an election for the answer: 4 of 20 runs
failed so with ten clusters on one core. It now repeats the request after a 503, and asserts the same answers.

**How it showed.** A run started with the task of two replicas, although the third ran and had another one.

**Cause.** The request for a replica's task was dropped as soon as that replica counted as unreachable. That takes one ping of over 1 s, or of
250 ms during a change of the leader. The comparison of the reference command's files had the same mistake.

**Fix.** Both wait for the reply until the replica has answered no ping for 5 s, which is also when `status` reports it.

**Test.** `task_is_compared_with_a_replica_that_has_missed_a_ping`.

**Cost.** Beside a machine that drops packets, each comparison takes 1 s longer, and up to 5 s just after it fell silent.

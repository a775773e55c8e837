# Slow reference commands of some tasks blocked the merges of all

Case: `slow-simulators-block-other-tasks`. **Found by** a tester who checked the record of requests under faults.

**Symptom.** On a leader with two cores, two tasks whose commands took 20 s made a third task's run take 79 s instead of 0.5 s.

**Cause.** The ranking of a first policy's candidates waited for the command on a thread of the shared pool.

**Fix.** That merge has a thread pool of its own.

**Test.** `check_that_ranks_the_first_policies_blocks_no_thread_of_the_shared_pool`.

**Cost.** One more pool during such a merge.

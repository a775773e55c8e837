# Races in the tests outside `tests/operations`

**Problem.** About 4 in 10 runs of CI failed once, each time in another test ([the list](ci-time.md)). These causes were sought before they fired.

## A killed reference command blocked its node

This explains the silent stall of `resume_memory_snapshots`, in which the leader logged its merge and the command never reached its first write.

- The fault test preloads libfaketime 0.9.10 into every replica. It shares a semaphore with the replica's children, and holds it in each `stat`.
- A leader needs only one follower's score, so the other's command is often killed. Of 3,000 calls of `check.sh` that were killed within 20 ms, 4 left the semaphore locked.
- Landlock's rules call `fstat`, before the command's timeout begins. With the semaphore taken from outside, a node logged its merge and then nothing.
- A blocked follower goes unnoticed until it becomes the leader, or the other follower is down.

The product has no fault here. `tools/harness/no_semaphores.c` makes `sem_open` fail, and libfaketime then shares nothing. Wrong guesses: the low priority of the
scoring threads (the merge does not run on them), and a lock that a fork inherits (the child calls nothing that takes one).

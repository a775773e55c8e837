# Several tasks in one cluster

## Problem

A cluster had one roster, one chain of versions and one release. A second task was refused, and a run with trial settings became the next night's parent.

## Decision

- **A task is a view of the store** (`task_view.rs`). It prefixes the keys of every table but a short list of cluster-wide ones, and `Command::ForTask` applies a command in it.
  The rules, queries and handlers stay written for one task, and a new table is per task unless it is listed. The first task has no prefix, so formats 1 to 4 need no migration.
- **A node has one `Coordinator` for each task**, with its own driver, repair loops, queues and budgets. A router picks it from the site's certificate, or from an operator's `?task=`.
- **A site's name belongs to one task**, so its state, lease and polls did not change.
- **One chain of decisions and one recovery cover all tasks.** A task that is newer than the backup returns from the records of any site. The recovery needs over half of *each* task's sites:
  with a cluster-wide majority, the lost cluster could still close the rounds of a small task. The cost: a task whose sites are all offline delays the recovery until `--force`, and one silent site makes every task skip numbers.
- **A task's ID is a hash of its name.** A counter could name two tasks in two forks, and a returned withdrawal would then hit the wrong one. A task exists while it has a row, so no registry can disagree with the rows after a fork.
- **An experiment's versions continue the task's chain.** It begins with a copy of the release, and the next production run with a copy of production's latest version, its best version and its merge state.
  The return happens at that start, and not at the experiment's end: a recovery cancels runs too, and must publish nothing before it knows the chain.

## Options that were rejected, none of them built

| Option | Why not |
|---|---|
| A per-task record in `LedgerState`, and a task argument on every query | Every handler would have to remember the task; a forgotten one leaks |
| Cluster-wide run and round numbers | A run's rounds are consecutive, which `target_round`, the recovery's inference of the last round, and `runs show` rely on |
| A chain of decisions for each task | It hides a task's records from the other tasks' sites, but needs a recovery for each task, and one more for revocations and authorities |
| An experiment as its own task | Its sites would need a second chain, and a second mark of the highest version |

## Mistakes

- The first removal of a task ran inside that task's view. The record of the request then created the task again. It now runs in the first task.
- `--task NAME` used to choose a proposal. As the selector of every command, it would have trained an unapproved revision, so that now takes `--proposed`.
- The metrics escaped label values, which the library does too. No earlier label could contain a quote, so only a task's name showed it.

## Measurements

All are from a development build on a 32-core machine with a load average of 150 to 550, so they must be repeated on an idle one.

**Delay.** `benchmarks.scaling.several_tasks --process-count 3 --site-count 40 --critic-width 256 --round-count 10` times a task of 5 sites, alternately:

| Beside | Seconds | Ratio of the medians |
|---|---|---|
| nothing | 7.3, 7.9, 7.1 | 1 |
| 120 sites | 61.2, 9.9, 6.0 | 1.36 |
| 120 sites whose command hangs | 6.2, 7.2, 6.3 | 0.86 |

The cause of the 61 s is unknown; the large task missed three quorums then. An earlier attempt with 20 rounds gave 17.9, 30.6 and 16.6 s, a ratio of 1.7, during which the
[leader aborted](../../bugs/fixed/cluster/bug-driver-stack-overflow.md). So the bound of 1.5 is not established. The tasks still share the disk, the Raft log, the scoring threads, the permits for copies, and the lock under which a command's files are copied.

**Faults** (`--sites 20 --second-task 7 --faults 35`). No history of either task violated P1 to P5.

| Seeds | Result |
|---|---|
| 900, 901 | 70 faults and 9,033 acknowledged uploads. 901 passed, and 900 found the stack overflow |
| 900, 901, 902, after its fix | 64 faults. All three missed the 30 s for a recovery within the same 18 s, at a load average of about 545. The median request took 1.3 to 3.7 s in the two that were examined |
| The campaign `two_tasks`, 7 times | 4 passed. In the 3 that ran together, the reference command's 4 s expired in both tasks during the same minute; 2 missed the 30 s, and 1 was stopped |

## Open

[Sites keep the decision records of other tasks](../../bugs/open/bug-sites-keep-other-tasks-decisions.md).

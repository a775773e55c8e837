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

`benchmarks.scaling.several_tasks` times a small task beside a large and a failing one.

## Open

[Sites keep the decision records of other tasks](../../bugs/open/bug-sites-keep-other-tasks-decisions.md).

# Bounds on commands, callers and blocked threads

**Problem.** In 0.4.0 one site could stop all commits, exhaust a majority's memory in three ways, or hold a budget that all sites share. Each limit existed for one request,
and none for their sum. A hung mount exhausted the threads in the same way.

| What | Bound | Where |
|---|---|---|
| A command | 32 MiB, and the ledger's own checks before the proposal | `Session::commit_proposal`, `find_refusal` |
| A message of proposals or entries | Takes no further command at 1 MiB. An append's timeout allows 1 Mbit/s | `MAX_BATCH_BYTES` |
| The log in memory | 32 MiB before the checkpoint, and about 16 MiB after it | `compaction.rs` |
| A site's key | 250 requests a second; 64 requests, 1 large body, 2 queued reads | `key_budget.rs` |
| An administrator's key | 1,024 requests, 4 large bodies, 4 queued reads | `key_budget.rs` |
| Operations on archive directories | 128 in a process | `requests.rs` |

## Options

Only the chosen ones were built.

- **Validation in each handler** would repeat the ledger's rules, and the next call would forget it. Instead the node applies the command to its ledger through a store that fails at the first write.
  A refusal counts only after a read barrier. An administrator's refusal is recorded, so it still reaches the log, where the checkpoints bound it.
- **A budget of body bytes for the whole node** would let a few sites starve the others. The limits are for each key, so memory grows with the number of faulty sites: about 6 MB each, and the connections' windows.
- **A timeout for a slowly read reply** cannot tell a faulty site from a slow link. So a site can keep its two replies until it is revoked. Four sites with two replies of 4 MiB each still fill the budget.
- **A runtime of its own for the archive** bounds the threads, but its queue would keep every abandoned write. **Permits alone** never find a new mount at the same path, since the old calls never return.
  So the attempts continue, ever more rarely: 20 to 50 threads in the test's simulated day.

## The rate of a site's requests

It had no limit at first. A request beyond the rate waits, since a refusal costs about as much as a reply, and the key's 64 requests bound those that wait.

Each cell is a round's time during a flood of `flood_from_one_site`, over its mean just before and after, in three repetitions. These are development builds with three replicas and 20 sites, which ran at once on a busy machine.

| Requests | Without the limit | With it |
|---|---|---|
| Oversized | 0.71 to 1.28 | 0.96 to 1.05 |
| Unfinished | 1.05 to 1.37 | 1.04 to 1.13 |
| Unread | 1.95 to 2.68 | 1.33 to 1.74 |
| Repeated | 1.18 to 1.57 | 1.32 to 1.35 |

The fault's own timings, of three publications against one baseline at its start, were too noisy to show this: the slowest kind took 1.7 to 2.5 times as long without the limit (four runs), and 1.05 to 3.2 with it (six).

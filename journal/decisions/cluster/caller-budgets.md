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

The fault `flood_from_one_site` times three publications before and during each kind of flood. The slowest kind took 1.7 to 2.5 times as long without the limit (four runs), and 1.05 to 3.2 with it (six runs).
These are development builds with three replicas and 20 sites, on 32 cores with a load of 70 to 100, which changed within a run, so these figures show no gain.

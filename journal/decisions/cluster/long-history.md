# Years of history at 15,000 sites

## A follower that needed snapshot after snapshot

The leader kept 20,000 entries, which lasted 35 s at 10,000 sites. A follower whose snapshot took longer found the entries
after it purged, and needed another. On a throttled link it stayed 25,000 to 55,000 entries behind for the whole run.

| Option | Verdict |
|---|---|
| Keep more entries | Moves the threshold, and the log is in memory |
| Keep all that any member lacks | A dead follower costs the whole limit in memory, and then replays for longer than a snapshot takes |
| **Pin the entries after a snapshot until its receiver has them** | Chosen. A dead follower's pin moves forward with each failed attempt, so it costs nothing. The limit is 512 MB |

openraft has one fixed count, so `consensus/src/compaction.rs` purges the log itself. Batches of uploads make an entry's size
depend on the fleet, so the log is also bounded at 32 MB, and a checkpoint follows each second of applying.

## Replies that grew with the sites

At 10,000 sites the dashboard's overview had 5.6 MB, and `/metrics` 2.6 MB.

- The dashboard and `status` still read all sites, and diagnose them with one set of rules. They print a page, or the first 200.
  Diagnosing in the coordinator would save that transfer, but each new rule would then need an upgrade of the replicas.
- `/metrics` first kept the 500 sites with the oldest contact. That set changes with every scrape, so Prometheus would
  store a series for every site after all. It now keeps only the sites that have a condition.

# Years of history at 15,000 sites

## The ledger grew with sites times rounds

Each upload left 163 bytes in the ledger: 36 GB a year at 15,000 sites. A restart verifies the whole file, and a snapshot and a
backup copy it. At 10,000 sites, 600 rounds took 977 MB, 2.1 s to restart and 16 s to add a replica; a year extrapolated to 51 s and 7 minutes.

**Decision.** Once 50 rounds follow a settled round, its raw rows move to one immutable file: the uploads, the missing sites, and the
version's upload list and evidence. The file is a blob like a model, so repair, backup, archive and recovery needed a few lines each.

| Question | Options | Choice and reason |
|---|---|---|
| What a file holds | New record types, or the stored rows | The rows. Each keeps its format byte, so rounds of formats 1 to 4 move unchanged. The upload list repeats each hash, which costs about half of the 90 bytes an upload |
| Who writes it | Each replica while it applies, or the leader before | The leader. Compression and an fsync would stall the log, and a replay from the archive would have to write files. Every replica compares a hash of its own rows before it deletes them |
| How many copies | A majority, or every voter | Every voter. Before, any one disk had all records, and `recover` may have only one. The ledger grows while a voter is down |
| Layout | One compressed stream, or blocks | Blocks of 32 kB with their hashes in an index. A page of one site's uploads reads a thousand files |
| When a new replica votes | With all files, or once a majority has them | A majority. 19 GB take 150 s at 1 Gbit/s. Replacing one disk after another stays safe, since each promotion waits for that majority |
| Verification | At each start, or rolling | Rolling, all in a day. Membership changes only list the files |
| Deletion of uncommitted files | As for models | Only once the round's committed file has all of their rows. The models' rule needs a command that expires with its round, and a move has none. A retry usually writes the same file |

**Measured** with `benchmarks.scaling.year` on 32 cores of an AMD EPYC, on loopback with a warm page cache, during a run of 15,000 sites.
All sites took part only in the history's last 120 rounds, and 8 before. The ledger is thus that of a full year, but the files
have 0.1 GB instead of 19 GB. The earlier build was not run on these histories.

| | 400 rounds | 14,600 rounds, two runs |
|---|---|---|
| Ledger's file, as a snapshot writes it | 143 MB | 285 MB |
| Restart after SIGKILL, three times a run | 1.3 to 2.0 s | 1.0 to 2.5 s |
| A new replica votes | 7.2 s | 20.6, 23.6 s |
| It has all history files | 2.6 s later | 36, 44 s later; at least 150 s with full files at 1 Gbit/s (extrapolated) |
| Memory without sites | 95 to 100 MB | 116 to 127 MB |
| Memory in the fourth round | 0.84 to 1.01 GB | 0.86 to 1.19 GB |
| `status`: median, maximum; size | 0.7, 1.5 s; 55 kB | 0.7, 2.5 s; 54 kB |
| Overview: median, maximum; size | 0.3, 0.5 s; 145 kB | 0.5, 3.4 s; 142 kB |
| `/metrics`: maximum; size | 0.11 s; 9 kB | 0.47 s; 12 kB |
| `recover`; `audit`; first and second `backup` | 5.7 s; not run | 37 to 39 s; 34 s; 41 and 3.3 s, all with the small files |

A move of 14,250 uploads takes 0.1 s, and its file has 1.33 MB. No site got a wrong answer.

`status` and the pages miss the target of 1 s in about a third of the requests, and two of 24 requests for other pages exceeded the dashboard's
2 s, after which it shows the last answer. The likely cause, which is not profiled: they read the sites in 15 consecutive requests, and each waits
for a read barrier behind the round's uploads. One request for all sites should end that.

**Wrong guesses.**

- The ledger cannot see a file, so it first refused every upload for a moved round. With two recent rounds, two of eight fault campaigns
  reported the missing receipt. The node now states that it has searched the file; a request that raced with the move is repeated.
  Eight campaigns then passed with that setting, among them those two.
- A poll cannot omit a last upload that has moved, as was planned. An agent takes its absence for a new site, so the ledger keeps one row for each site.
- History reads first took a blocking thread each. They now wait in the read queues, and only when a query needs a file.

**Not solved.** Every replica still keeps every model and must copy them before it votes, and a new site still downloads every decision
record. Both grow with the rounds, but not with the sites.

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

On the same link, a debug build's follower installed one snapshot in 90 s, during which the leader committed 24,000 entries, and had caught up 10 s later.

## Replies that grew with the sites

At 10,000 sites the dashboard's overview had 5.6 MB, and `/metrics` 2.6 MB.

- The dashboard and `status` still read all sites, and diagnose them with one set of rules. They print a page, or the first 200.
  Diagnosing in the coordinator would save that transfer, but each new rule would then need an upgrade of the replicas.
- `/metrics` could keep the 500 sites with the oldest contact. That set changes with every scrape, so Prometheus would
  store a series for every site after all. It keeps only the sites that have a condition.

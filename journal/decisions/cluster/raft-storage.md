# Raft storage

## Problem

A year has 1.8 million ledger entries. Memory must stay flat, restarts and snapshots must stay quick, and a damaged disk must
never produce a wrong answer.

## Decisions

Only the chosen design was built. `docs/recovery.md` has its figures.

- **Two redb files.** redb has one writer per file, so a shared file would make each apply wait for the log's fsync. A received
  snapshot also replaces the ledger's file by one rename.
- **No fsync on apply.** The log can replay it. Every 2,000 entries the ledger is made durable, and that is all that building a
  snapshot does. Writing a copy instead would cost the time of a backup, 5 s for a year, several times a night.
- **Snapshots stream a read transaction** in 256 KiB chunks, so neither side holds more than redb's cache of 32 MiB.
- **The log is also in memory.** Compaction keeps 20,000 entries, so replication never waits for a disk that a burst saturates.
- **Checksums twice.** redb verifies pages only when it opens a file, and by default only after a crash. The replica always asks
  for that check, which is nearly all of a restart's time (0.9 s for a year, against 0.05 s for a short history). Each row also has a
  CRC-32 for corruption in a running process. A flipped bit in a key or an inner page of a running process can still hide a row
  until the next start.
- **Reserved space is allocated inside the files** with `fallocate`. A separate file that is deleted on demand would hand its
  space to whoever filled the disk. On a 400 MB tmpfs filled to the last block, three replicas kept committing, restarted after
  SIGKILL, and published again 0.4 s after the space was freed.
- **Responses are kept for 20,000 entries**, so a proposal that is repeated through a failover is applied once. Idempotent
  commands alone are not enough: a late duplicate of "suspend" would undo a later "resume".

## Applied writes stay in memory until a checkpoint

One thread of every node applies every upload, so no shard relieves it. `cargo bench -p pessimist-consensus --bench apply` showed 90 µs a site with 50,000 sites: 4.5 s
a round, or at most 11,000 uploads a second for any cluster. An upload changes four random leaves, which redb copies and hashes in each transaction. A checkpoint also held
the writer's lock during its fsync.

A transaction now writes to a sorted map that keeps each transaction's value, and a reader merges it with redb's last state. A checkpoint swaps the map, and writes it
in key order while later entries are applied. The files' format and the replay are unchanged.

| µs of CPU time a site in later rounds; 50,000 sites, on a loaded machine | Uploads | Seal | Publication | Applying thread | Checkpoint |
|---|---|---|---|---|---|
| A redb transaction for each batch | 65 to 77 | 3 to 5 | 12 to 18 | **83 to 98** | 1 |
| Buffered | 20 to 23 | 1.4 | 6 to 7 | **28 to 31** | 6 to 7 |
| And [no decoding of the missing sites](request-cost.md), in a slower minute | 17 | 2 | 9 to 10 | 28 | 8 to 9 |

**Cost.** The map takes up to about 48 MB before it triggers a checkpoint, and a second one grows during that. At 256 MB a transaction waits for a flush.
A full disk now shows at the checkpoint, and not at an entry.

Not built: a persistent map, whose path copies would cost about as much as redb's, and a larger cache, which saves reads but no copies.

## No lookup visits another table's page

With 50,000 sites, the shards stalled for seconds, and their profiles were led by `pread`'s copy, CRC-32 and page zeroing. My first guess was huge pages.
redb's cache has 131 stripes, and a miss evicts only from its own. So a full cache of 32 MB never keeps a page above 256 kB. A version's upload list and its evidence are such pages
from about 15,000 sites on, and a lookup of an absent row visits the next row's page. Each poll looks for a hold and judgements, which precede the evidence, and lists the releases, which follow the upload lists.
So a poll's cost grew with the fleet. Runs with 4,500 sites never showed it.

Since redb's rows now change only at a checkpoint, a reader remembers each table's first and last key, and stays between them. In the test, ten repetitions of two such reads took over 9 MB from the file,
and now less than one large page. The gain in a whole night was not measured by itself.

Not built: a larger cache, which would need 131 times the largest page, and lists in chunks, which would change the format.

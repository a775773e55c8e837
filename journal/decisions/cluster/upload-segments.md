# Small uploads share a segment file

## Problem

Each copy of an upload had its own file: a creation, a read back, a rename, two fsyncs and six visits to a blocking thread. With 15,000 sites, an upload held
one of 40 buffers for 0.13 s, so [a replica admitted 300 uploads a second](../../measurements/where-the-time-goes.md).

## Options

Only the chosen one was built here. [The costs of a request](request-cost.md) has its gain.

| Option | Verdict |
|---|---|
| Append to one file for each round, with group commit | One fsync for a batch, but the file changes in place. It needs a scan for a torn tail at each start, and [the eviction after a failed fsync](failed-fsync.md). One pending upload keeps the whole round on the disk |
| One file for a batch, with a hard link for each upload | The directory is the index, so nothing is rebuilt. But `cp -r` of a data directory would multiply its size by the batch size |
| **One immutable file for a batch, and an index in memory** | It is staged, fsynced and renamed like any blob, so a crash or a failed fsync needs no new rule. It costs a second fsync for each batch |

## Design

- An upload of at most 256 kB stays in memory while it arrives. An interrupted one moves to a staging file, and then has its own file as before.
- Two writers each take all queued uploads of one round. There is no timer: a batch is what arrived during the previous write.
- The index has an upload only after both fsyncs. A failure fails the whole batch, deletes its file, and counts as a disk fault.
- A start reads each segment's header. The header has no checksum, since every read checks the upload's hash.
- **An upload can have several locations.** A repair adds one while the corrupt segment stays for its other uploads. Keeping only the last location
  would be wrong after a restart, when the order of the directory could select the corrupt one and delete the good one.
- **Names are random.** With the header's hash as the name, a repair could rewrite a segment just before a reader deleted it as corrupt.
- Files of earlier releases are read as before, and large uploads still have their own.

## Limits

- A segment is deleted with its last upload. One that was never committed keeps its segment until the round is settled, so a long streak of refused rounds frees less space than before.
- An earlier release cannot read segments.
- The failed fsync is tested by the fault test's `fail_fsync`, `lose_unsynced_writes` and `reboot_on_full_pool`, whose uploads all go through segments.

# After a failed fsync, trust only the disk

## Problem

Three replicas had ext4 volumes on one thin pool, which filled. After a kill and a remount, release 0.3.0 discarded the Raft state of two or all three as corrupt.

Linux reports a failed writeback once, and marks the unwritten pages clean. A node reopened redb a second after the failure. redb verified the failed commit in
the page cache, took it for durable, and committed on top of it. The fault test's preloaded library could not show this, since it leaves the pages dirty.

## Decision

**A file that is changed in place is read from the disk after each failed fsync and at each opening.** `pessimist-files` has the only implementation:

- `sync_file` evicts the file's pages if the fsync fails.
- `reload_file` flushes and evicts them before a store verifies its file, since an earlier process may have died before either.
- `AppendFile` keeps what it has not synced in memory. After a failure it truncates to the durable length, and writes those bytes again.

## Options

| Option | Result |
|---|---|
| Evict with `POSIX_FADV_DONTNEED` | Nothing was lost. But two of three replicas then failed every opening with EIO, for the 60 s that the test waited after the pool had space. 0.3.0 had resumed there |
| Evict, then `fallocate` the file again | The same EIO |
| Evict, then punch out the lost blocks (chosen) | The replicas resume without a remount, in 3 of 3 campaigns |
| `O_DIRECT` | Reads of the lost blocks fail in the same way, and tmpfs and ZFS lack it in older versions. Not built |
| Read EIO as zeros | A transient read error would silently undo an acknowledged commit. Not built |
| Write the cached pages again | Needs space while there is none, and the kernel may already have dropped them. Not built |
| Exit on a failed fsync | The page cache outlives the process, so the restart makes the same mistake. Not built |

**The EIO.** We first suspected an aborted journal. A 20-line script showed that exactly the blocks whose first write had failed are unreadable, and that `filefrag` lists them
as `delalloc` (Linux 7.3). An overwrite or a hole cures them. So the eviction punches an extent only if FIEMAP says that it has no place on the disk *and* reading it gives EIO.

**A lost page is no corruption.** The kernel can drop a page whose background writeback failed, and redb's backend would then find a wrong checksum and discard the state. On a
mismatch it now asks fsync first, and remembers its first error. The node then reopens the last durable commit. This path has no test of its own.

## Every store

| Store | How it is written | Why it is safe |
|---|---|---|
| Raft log and ledger (redb) | In place | **Was unsafe.** `reload_file` at each opening, and `sync_file`. No commit follows a failure before a reopening |
| Received snapshot, a backup's ledger | New temporary file, commit, rename | A failure deletes the file |
| Blob store, a backup's models | New temporary file, fsync, rename | A file has its name only after a successful fsync, and a retry starts a new one. The early `sync_file_range` does not wait, so it consumes no error |
| Runtime record | In place, on a tmpfs | No writeback. It names a transaction only after that one's fsync |
| Service history | In place, never synced | It has a checksum, and its loss only shortens a report |
| Site history | Appended; only manifests are synced | **Was unsafe.** A retry rewrote the manifest, but not the receipts before it. Now `reload_file` and `AppendFile` |
| Recorded log | Appended | **Was unsafe.** The next row followed a lost one, and the duplicate check read the cache. Now `reload_path` and `AppendFile` |
| Outbox | Overwritten in place, with a checksum | **Was unsafe.** A restarted agent could send an upload that only the cache held. Now `sync_file`, and `reload_path` at the start |
| The site's other slots | Temporary file, fsync, rename | A failure deletes the file. The latest model is not synced, but has a checksum and can be downloaded again |
| Policies, credentials, state files, trial logs, a backup's task | `write_atomically` | Each attempt writes a new file |
| Site backup | Temporary file, fsync, rename | The same |

**Directories.** Some stores repeat a directory's fsync, or skip it when the file is already there. ext4, XFS and btrfs stop all writes when a journal or transaction commit
fails, so no later success can hide that failure. This is from their documented behavior, and untested. ext4 without a journal is not covered.

## The reserve

ext4 frees every block past the end of a file when it is truncated, and redb shrinks its files. The backend now ignores a request to shrink. redb accepts a longer file, since
a crash before its truncation leaves one too (`header.rs`, `finalize`). Allocating again after the truncation, as before, lets another writer take the blocks in between.

## Costs and limits

- Each opening reads the Raft files from the disk, also after a restart of the process alone. It reads them in order first. For a script that reads 205 MB in random pages,
  that took 0.25 to 0.27 s, against 2.1 to 4.9 s without it and 0.08 to 0.10 s from the cache (three alternating runs, on a loaded machine). A replica's restart was not timed.
- A Raft file keeps its greatest length until a snapshot replaces it. A backup's ledger keeps redb's last doubling and the reserve.
- The eviction skips a page that another program has mapped or is reading at that moment.
- The reserve is allocated but unwritten, so a thin pool does not back it.

## Tests

`no_write_is_visible_that_the_disk_lacks`, `reserve_is_never_released_when_rows_are_deleted_or_the_file_is_closed`, and the faults `reboot_on_full_pool` (fails on 0.3.0) and
`reboot_after_full_pool` (fails with the eviction alone).

**The injector must outgrow the log file.** At first it added release hold entries, and about one campaign in three timed out before a majority had a write error.
A full pool refuses only the first write of a block, and every page of the copied `log.redb` is allocated (69 of 69 in the second fault, of which 45 to 54 were not zero).
redb reuses free pages, so small entries fail only after hundreds of requests: 495 in one passing run, while a loaded machine sent 375 in the 30 s and only one replica failed.
Each entry now has about 9 kB. In 16 of 16 campaigns (6, then 10 at once), a majority failed within 9 requests and 2 s.

With these entries, 0.3.0 discarded the Raft state of all three replicas in 4 of 4 runs of `reboot_on_full_pool`. Those used the harness of 4d2ace7, since 0.3.0 refuses
the current one's `sandbox` setting. The build with the eviction alone was not tested again.

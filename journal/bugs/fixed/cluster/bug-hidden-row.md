# A flipped bit hid a row on a running replica (J10)

Found by a reader of the journal of release 0.2.0.

**Symptom.** After a bit of a key changed on the disk, a read of that row returned "absent" until the next start.

**Cause.** redb verifies pages only when it opens a file, and a row's checksum is checked only if the row is found.

**Fix.** `storage/backend.rs` keeps a CRC-32 of each page, from the integrity check at the opening or from the last write,
and verifies every read from the disk. A mismatch is a corrupt disk, so the replica rejoins. Checking the neighbours of a
missing key was rejected, because it misses a changed row count or child pointer. A flip in the process's memory is not covered.

**Test.** `key_that_changes_on_the_disk_of_a_running_node_is_a_fault_and_no_missing_row`.

**Cost.** 8 bytes of memory for each 4 KiB page, and one CRC-32 for each page that is read or written. No format changes.

# A copy of the archive from before an earlier recovery counted as complete

Case: `old-archive-copy-counts-as-complete`. **Found by** a tester of the operator's tools.

**Symptom.** A second recovery from that copy continued its numbers, and two versions got second hashes.

**Cause.** The original had the first recovery's seal at the copy's end, and only the copy was searched for later epochs.

**Fix.** The original must have no later epoch than SOURCE.

**Test.** `test_copy_is_not_complete_after_a_later_epoch_has_written_to_the_original`.

**Limit.** A snapshot that replaces the archive at its own URL cannot be recognized. The archive, the cluster directory and the reporting sites have the same bytes in these histories:

1. The archive was current, and the cluster did nothing more.
2. The cluster archived further versions, which only silent sites saw. The archive then returned to its snapshot.

The store must keep what it has acknowledged, so the manual says to restore a snapshot under another URL.

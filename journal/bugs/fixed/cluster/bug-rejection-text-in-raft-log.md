# A site's text fills the Raft log

Case `rejection-text-in-raft-log`, found by a tester of release 0.2.0.

- **Symptom:** each malformed upload with a long tensor name added an entry of hundreds of kB to every replica's log and memory.
- **Cause:** the rejection quoted the whole name, and was truncated only when the ledger applied it. Concurrent repeats
  were all proposed.
- **Wrong guess:** that 0.3.0 had fixed it, since the case passed. Its connection limit only closed 736 of the case's 800
  connections. With 60, the log still grew from 16 to 82 MB.
- **Fix:** `validate_upload` quotes 100 characters. The other errors of this path were bounded already. A repeat that
  waited for its slot is no longer proposed (bug-conflicting-uploads-fill-disks.md).
- **Test:** `rejection_quotes_a_bounded_part_of_a_tensor_name`.
- **Cost:** none.

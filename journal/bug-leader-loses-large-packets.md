# A leader whose large packets are lost keeps its term (partly open)

Cases `leader-loses-large-packets` (fixed) and `leader-cannot-replicate-large-entry` (open). **Found by** a tester of the core. 0.2.0 has both.

**How it showed.** Behind a path MTU black hole, the leader published nothing during a run. On an idle cluster, one 3 kB entry blocked every later
change. Two replicas were healthy, and the leader reported no problem. Nothing is lost.

**Cause.** Pings and heartbeats are small, and nothing else counted as evidence that a leader works.

## Models (fixed)

**Fix.** Two failures to store a version blob, without a successful step between them, are an impairment in `maintenance/leadership.rs`. Full disks do not count,
and a slow copy [does not fail](bug-slow-links-discard-copies.md).

**Test.** `leader_that_cannot_deliver_a_model_is_replaced`.

**Cost.** If every replica has the fault, the leadership keeps changing while a model waits.

## Ledger entries (open)

A transfer of the leadership does not help here, since the successor needs the leader's last entry. Stopping the leader does: the others then elect a successor and commit.

**Test.** `leader_that_cannot_replicate_a_large_entry_is_replaced`, expected to fail.

**Failed attempt.** Commit 374f2ac added `commit_watchdog.rs`. When the commit index had stayed behind the log for 15 s, and the other voters that answered formed a majority,
the leader suspended its appends and heartbeats for 6 s. That repaired the case, but a tester of that fix found a regression, `stalled-followers-stop-reads`:

| Fault on both followers | With the watchdog | Before it, and after the revert |
|---|---|---|
| fsync takes 6 s, for 170 s | After 30 to 60 s no lasting leader, no reads and no publication; term 24 at the end (4 of 4 runs) | Every read answered |
| fsync blocks for 45 s | Every read fails from second 15 (3 of 3 runs with an uncommitted entry) | Every read answered |

The watchdog took a voter that answers for one that can replace the leader. A slow disk also delays commits, and an election must persist its votes on the same disks.
So a leader that still served reads gave way to an election that nobody could win. We reverted the commit, since slow shared storage is likelier than the black hole,
and no tester had time for another rule.

**Best next repair (not tried).** Keep the suspension, but require evidence that the link is at fault. Each voter reports, in its small status reply, the last index that it has
received and whether a write is pending. That reply must not wait for its disk. The leader suspends only if a majority without it has not received the first uncommitted entry and has no
pending write. Test it against both rows of the table, and against slow links, on which a large entry is still in transit.

# A leader whose large packets are lost keeps its term (partly open)

Cases `leader-loses-large-packets` and `leader-cannot-replicate-large-entry`. **Found by** a tester of the core. 0.2.0 has both.

**How it showed.** Behind a path MTU black hole, the leader published nothing during a run. On an idle cluster, one 3 kB entry blocked every later
change. Two replicas were healthy, and the leader reported no problem. Nothing is lost.

**Cause.** Pings and heartbeats are small, and nothing else counted as evidence that a leader works.

## Models

**Fix.** Two failures to store a version blob, without a successful step between them, are an impairment in `maintenance/leadership.rs`. Full disks do not count,
and a slow copy [does not fail](bug-slow-links-discard-copies.md).

**Test.** `leader_that_cannot_deliver_a_model_is_replaced`.

**Cost.** If every replica has the fault, the leadership keeps changing while a model waits.

## Ledger entries

A transfer of the leadership does not help here, since the successor needs the leader's last entry. Stopping the leader does: the others then elect a successor and commit.

**Fix.** While an entry stays uncommitted, `commit_watchdog.rs` sends each voter a status request with 10 kB of padding, beside unpadded ones. Neither writes to a disk, and
earlier builds ignore the padding. If a majority answers every small request and the large one times out after 10 s, the leader suspends its appends and heartbeats for 6 s.
Under both faults of the table below, every read was answered and the leader stayed (one run each). `slow-replica-links-acknowledge-nothing` passes too.

**Test.** `leader_that_cannot_replicate_a_large_entry_is_replaced`.

**Cost.** Such a leader blocks changes for about 15 s. If every link has the fault, each large entry causes an election.

**Failed attempt.** Commit 374f2ac had no probe. When the commit index had stayed behind the log for 15 s, and the other voters that answered formed a majority,
the leader suspended its appends and heartbeats for 6 s. That repaired the case, but a tester of that fix found a regression, `stalled-followers-stop-reads`:

| Fault on both followers | With the watchdog | Before it, and after the revert |
|---|---|---|
| fsync takes 6 s, for 170 s | After 30 to 60 s no lasting leader, no reads and no publication; term 24 at the end (4 of 4 runs) | Every read answered |
| fsync blocks for 45 s | Every read fails from second 15 (3 of 3 runs with an uncommitted entry) | Every read answered |

The watchdog took a voter that answers for one that can replace the leader. A slow disk also delays commits, and an election must persist its votes on the same disks.
So a leader that still served reads gave way to an election that nobody could win. We reverted the commit, since slow shared storage is likelier than the black hole.

## Open

A tester of the watchdog found two gaps. Nothing is lost in either, and no replica reports a problem. Repair the link, or stop the leader.

| Fault | Effect | Cause |
|---|---|---|
| Large packets are lost in both directions between the leader and its followers, and `task.toml` has 3 kB (`two-way-black-hole-blocks-run-start`) | `runs start` fails through every replica for over 90 s (2 of 2 runs). 0.2.0 fails too | The leader fails in `fetch_installed_tasks`, and no large proposal reaches it. So it has no uncommitted entry, which the watchdog requires |
| Of five voters, one is dead, and two lose the leader's large packets | Nothing commits for 75 s (one run) | `are_large_packets_lost` needs a majority of affected voters, and does not count the healthy follower |

No fix was tried: both need a wider rule for forcing an election, and the last such rule stopped reads (see above).
Neither has an expected failure. The tests' transport limits the request size only by sender, and a test must outwait the watchdog's 14 s to show that it does not act.

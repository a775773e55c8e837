# A leader whose large packets are lost keeps its term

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

**Test.** `leader_that_cannot_replicate_a_large_entry_is_replaced`. As an expected failure it had five faults and 25 s for each. The fix's commit left one fault and 90 s, which two
readers flagged. It has five faults and 25 s again, with one difference: the 25 s start again after a stall of the machine, within the 90 s of any wait. A stall is a tick of 0.1 s, an fsync and a
status request to each node that together take over 0.6 s, a failed status request, or lengthened timeouts. The test fails if the watchdog acts 12 s later.

**Cost.** Such a leader blocks changes for about 15 s. If every link has the fault, each large entry causes an election.

**Failed attempt.** Commit 374f2ac had no probe. When the commit index had stayed behind the log for 15 s, and the other voters that answered formed a majority,
the leader suspended its appends and heartbeats for 6 s. That repaired the case, but a tester of that fix found a regression, `stalled-followers-stop-reads`:

| Fault on both followers | With the watchdog | Before it, and after the revert |
|---|---|---|
| fsync takes 6 s, for 170 s | After 30 to 60 s no lasting leader, no reads and no publication; term 24 at the end (4 of 4 runs) | Every read answered |
| fsync blocks for 45 s | Every read fails from second 15 (3 of 3 runs with an uncommitted entry) | Every read answered |

The watchdog took a voter that answers for one that can replace the leader. A slow disk also delays commits, and an election must persist its votes on the same disks.
So a leader that still served reads gave way to an election that nobody could win. We reverted the commit, since slow shared storage is likelier than the black hole.

## Proposals that do not reach the leader, and minorities

A tester of the watchdog found two gaps.

| Fault | Effect | Cause |
|---|---|---|
| Large packets are lost in both directions between the leader and its followers, and `task.toml` has 3 kB (`two-way-black-hole-blocks-run-start`) | `runs start` fails through every replica for over 90 s. 0.2.0 fails too | No large proposal reaches the leader. So it has no uncommitted entry, which the watchdog required |
| Of five voters, one is dead, and two lose the leader's large packets | Nothing commits for 75 s | The watchdog needed a majority of affected voters |

**Fix.** A node tells the leader of a proposal that has waited for 2 s. While a change waits and nothing commits, every voter sends the padded probe to every other. If the leader
exchanges large packets with no majority and one of its probes is lost, it transfers the leadership to a voter that has its log and does exchange them with a majority. The suspension is unchanged.

**Rejected.** Counting the healthy follower and suspending the leader. If the two voters lose everybody's large packets, the successor cannot commit either, and then serves no read, where the old leader did.

| Fault on the real programs, through relays that hold chunks over 2.5 kB | `runs start` before | Now |
|---|---|---|
| Both directions | No result in 60 s | 21 to 28 s (4 runs) |
| Only towards the leader | Fails for 105 s | 19 s |
| Two of five, beside a dead one | 71 s, after chance elections | 16 to 23 s (4 runs) |
| The same two lose everybody's large packets, or every link does | Blocked, with reads | The same. The watchdog does not act |

With an fsync of 6 s or a blocked one on both followers, every read in 60 s was answered and the leader stayed (one run each).

**Tests.** `leader_that_neither_sends_nor_receives_large_packets_is_replaced`, `leader_that_receives_no_large_proposal_is_replaced`,
`leader_whose_large_entry_misses_two_of_five_voters_beside_a_dead_one_is_replaced` and `successor_needs_a_lost_probe_of_the_leader_and_a_majority_of_working_links`.

**Cost.** Two new calls between nodes. An earlier build closes the connection on them, so it is never the successor. During a stall each voter sends 10 kB to each other one, at most every 2 s.

## Final fix: small segments

The watchdog acted only if nothing committed for 12 s, and never helped where every link had the fault. The sections on entries and proposals above describe it as it was in ec42743.

**Fix.** Every listener sets `TCP_MAXSEG` to 1,200 bytes, which the handshake applies to both directions. No packet then exceeds 1,280 bytes, the least MTU of IPv6. This also covers
the sites' and operators' connections. `commit_watchdog.rs` and its two calls are deleted.

**Test.** `test_night_completes_while_every_link_loses_large_packets` drops real packets above 1,280 bytes on every link. On 0.3.0 no command is answered. It replaces five tests
that held back whole messages by their size, which no segment size can pass.

**Cost.** On loopback, a new connection that sends 2 MB without TLS took 1.47 to 1.65 ms instead of 1.07 to 1.30 ms (three alternating runs of a script, on a loaded machine). On Ethernet
the headers grow by about 1.3% of the bytes. A path MTU below 1,280 bytes, or a TCP proxy that announces larger segments, no longer causes a change of the leader for lost entries.

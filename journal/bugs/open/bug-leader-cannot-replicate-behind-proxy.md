# A leader whose large Raft messages are lost behind a proxy keeps leading

**Known issue (stalls and crashes).** If a TCP proxy between the replicas, or a path MTU below 1,280 bytes, loses only large Raft messages, nothing commits, while the leader keeps its term and every node is ready.

**Found by** a reader of [the fix for lost large packets](../fixed/cluster/bug-leader-loses-large-packets.md), which names this remainder. Proxies that close each connection at a large message showed it: one command did not commit in 20 s.

**Cause.** Heartbeats are small and pass. Small segments prevent the loss on a direct link, but a proxy chooses its own. Nothing treats a lasting failure of appends as an impairment.

**Tried.** A watchdog that probed with padded requests replaced such a leader in 0.3.0. It acted only after 12 s, and not at all when every link had the fault, so small segments replaced it. Nothing was tried since.
A leader could report that its oldest uncommitted entry makes no progress, and stop its heartbeats. That must not depose one whose link is merely slow.

**Expected failure.** `leader_that_cannot_replicate_an_entry_is_not_ready`.

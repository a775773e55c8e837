# An upload was rejected as lost although an unreachable replica had it

**Found by** the developers, and shown on real processes by a tester of the clients' histories.

**Symptom.** With an archive, a pending upload was rejected as `bytes_lost` if one holder's disk had lost it and the other was a replica that had been unreachable for 15 s.

**Cause.** `fetch_blob` gave up such a replica's copy, so that a run continues when an old disk boots beside a dead replica.

**Fix.** `DeferUploads` takes the upload out of the open or sealed round, and leaves it pending. The leader keeps asking for its scores, and `ResumeUploads` adds it to the next open round once a node has answered.
Otherwise it ends like any late upload: as `stale`, `superseded` or `run_finished`.

**Rejected.**

- Waiting for the holder [stalled a run](../../../decisions/cluster/archive.md#what-went-wrong) for as long as that replica was dead.
- Leaving the upload in the queue gives each following round a quorum that cannot be scored, so the run would refuse all its rounds within seconds.
- A repeated upload needs new agents, and the outbox has only a site's last file.

**Wrong guess.** The first version also resumed an upload during a sealed round. The property test found that the round then miscounted its uploads.

**Tests.** `upload_with_an_intact_copy_on_a_stopped_replica_is_not_lost`, `round_publishes_without_an_upload_on_a_stopped_replica_and_the_next_merges_it`, and both commands in `commands_are_atomic_and_idempotent_and_keep_the_invariants`.

**Cost.** Two commands and a table in the ledger. The leader reads that table twice a second.

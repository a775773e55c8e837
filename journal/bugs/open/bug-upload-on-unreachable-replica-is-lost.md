# An upload is rejected as lost although an unreachable replica has it (open)

**Known issue (lost or forked data).** With an archive, a pending upload is rejected as `bytes_lost` if one holder's disk has lost it and the other is a replica that has been unreachable for 15 s.

**Found by** the developers, and shown on real processes by a tester of the clients' histories.

**Cause.** `fetch_blob` gives up such a replica's copy, so that a run continues when an old disk boots beside a dead replica.

**Failed attempt.** The first design waited for the holder, and [stalled a run](../../decisions/cluster/archive.md#what-went-wrong) for as long as that replica was dead.

Refusing the round instead was rejected on paper: it discards the same upload under another reason, and every other site's with it.
A fix needs either a seal that leaves the upload pending, or an agent that keeps its upload until the outcome and sends it again. The site trains again in the next round, so the loss is one site's share of one round.

**Test.** `upload_with_an_intact_copy_on_a_stopped_replica_is_not_lost` is expected to fail.

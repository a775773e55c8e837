# The last replica waited for the removed ones

**Symptom.** After `nodes remove` of b and c, a restarted a waited for them until they were deleted from `[[nodes]]` in its configuration.

**Fix.** With an [archive](../../../decisions/cluster/archive.md), it continues from there.

**Limit without one.** a has the same disk, runtime record and configuration, and gets no message, in these histories:

1. The cluster shrinks to a, and a's process restarts.
2. It shrinks to a, which moves to another machine, and b and c join again. a then starts on the first machine, cut off from them.

An earlier attempt ignored the configuration, and lost a change in the second.

**Tests.** `disk_from_before_the_growth_elects_nobody_and_the_last_replica_needs_no_removed_one`, and for the limit
`only_remaining_replica_waits_for_the_replicas_in_its_configuration`.

# The old disk of a cluster that grew from one replica elected itself

**Symptom.** The first replica started from a copy made before the growth, cut off from the others, and published a second version 4.

**Cause.** The disk named no other voter, so recovery asked nobody. Release 0.3.0 required a [runtime record](../../../decisions/cluster/runtime-record.md) or
`--sole-replica`, but trusted a directory of 0.2.0 once, so that its upgrade needed no flag.

**Fix.** That exception is gone. With an [archive](../../../decisions/cluster/archive.md), the archive shows the growth, and no flag is needed.

**Why `--sole-replica` stays.** Without an archive, a rebooted sole replica and a copy from before a growth have the same disk and get no message. Only the operator knows
which it is, and `recover` would need the same confirmation for the state that it writes.

**Tests.** `sole_disk_of_the_previous_release_elects_nobody_after_the_growth`, and
`disk_from_before_the_growth_elects_nobody_and_the_last_replica_needs_no_removed_one`.

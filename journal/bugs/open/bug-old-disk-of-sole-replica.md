# The old disk of a cluster that grew from one replica elected itself (partly open)

**Known issue (lost or forked data).** A replica that starts on an earlier copy of a one-replica cluster's directory from 0.2.0
can form a quorum without the later changes.

K1, from a tester of release 0.2.0. **Fixed for every directory that release 0.3.0 has written.**

**Symptoms.** The first replica started from a copy made before the growth, cut off from the others. It published a second
version 4, and acknowledged uploads that then vanished.

**Cause.** The disk named no other voter, so recovery asked nobody.

**Fix.** Such a disk needs a matching [runtime record](../../decisions/cluster/runtime-record.md), or `--sole-replica`.

**Open.** Release 0.2.0 kept no record, so the first start of its directory after a boot is trusted. The replica has the same
directory, and receives no message, in these histories:

1. A one-replica cluster of 0.2.0 stops, and starts with this release. This upgrade must keep working.
2. Its directory is copied at that stop. The cluster grows and commits. The copy starts with this release, cut off from the others.

The expected failure is
`sole_disk_of_the_previous_release_elects_nobody_after_the_growth`.

**Tests.** `disk_and_configuration_from_before_the_growth_elect_nobody`, and the fault `restore_sole_replica`.

**Cost.** A one-replica cluster needs `--sole-replica` after a reboot.

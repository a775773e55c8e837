# An experiment that starts as the archive fails can lose its first version's number (open)

**Known issue (lost or forked data).** If an experiment starts in the seconds between the archive's failure and its suspension, over half of the sites are unreachable, and all replicas are then lost, a recovery without the other sites can use the number of the experiment's first version again.

**Found by** a developer, while adding the [witnesses of an outage](../../decisions/cluster/archive-outage-witnesses.md).

**Cause.** The command that starts an experiment also publishes a copy of the release. It is in the log before the outage is known, so no witness can precede it.

**What was tried.** The witnesses cover a start after the suspension, and the copy that follows an experiment. For this one, the driver would have to publish the copy in a second command, which was not built.

**Expected failure.** `experiment_that_starts_as_the_archive_fails_keeps_its_version_number`.

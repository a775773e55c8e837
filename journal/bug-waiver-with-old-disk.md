# `resume-without` accepted an old disk

J28, from a reader of the documents of release 0.2.0. **Fixed unless the old disk's machine has also rebooted.**

**Symptoms.** a and c committed without b. a got an earlier disk, c fell silent, and `nodes resume-without c` lost the entries.

**Cause.** A waiver counted the silent replica as an empty disk, without checking that this was the only bad one.

**Fix.** A node whose disk ends before the last entry in its runtime record reports that entry. While no answering voter's
log reaches it, a waiver is refused and an earlier one has no effect. `override-quorum` remains, and asks the sites.

**Open.** After a reboot, no reachable node knows that the disk is old. When c returns, it
[keeps its state aside](bug-revived-exclusion.md). Comparing with the sites' versions was rejected on paper: sites are not
trusted, so one could block the cluster, and they do not know of most changes. The expected failure is
`waiver_beside_an_old_disk_loses_nothing_after_a_power_loss`.

**Test.** `waiver_is_refused_while_only_the_silent_replica_has_what_an_old_disk_lacks`.

**Cost.** The waiver is also refused if the forgotten entry was never committed.

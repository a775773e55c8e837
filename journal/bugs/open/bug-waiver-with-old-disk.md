# `resume-without` accepted an old disk (partly open)

**Known issue (lost or forked data).** `nodes resume-without` accepts an earlier copy of a disk until a running agent has reached
that replica. Put back no earlier disk while a replica is missing.

J28, from a reader of the documents of release 0.2.0. **Fixed unless the old disk's machine has rebooted, and no agent has seen the loss.**

**Symptoms.** a and c committed without b. a got an earlier disk, c fell silent, and `nodes resume-without c` lost the entries.

**Cause.** A waiver counted the silent replica as an empty disk, without checking that this was the only bad one.

**Fix.** A node whose disk ends before the last entry in its runtime record reports that entry. While no answering voter's
log reaches it, a waiver is refused and an earlier one has no effect. `override-quorum` remains, and asks the sites.

**Test.** `waiver_is_refused_while_only_the_silent_replica_has_what_an_old_disk_lacks`.

**Cost.** The waiver is also refused if the forgotten entry was never committed.

## After a reboot

No reachable replica then knows that the disk is old, but the sites do. Each reply of a replica to a site names the applied index,
with a MAC, and the site's client repeats the last one in each request. A waiver is refused while such an index exceeds every
answering voter's log. Any majority of intact disks reaches a committed index, so this refuses no waiver that loses nothing.

Comparing with the sites' versions had been rejected: one untrusted site could block the cluster, and versions omit most changes.
The ledger's signing key cannot make the MAC, since a recovering node's state machine may predate it. The authority's key does.

**Tests.** `test_waiver_is_refused_if_a_site_has_seen_what_only_the_silent_replica_has` and
`proof_is_valid_only_unchanged_and_under_its_authority`.

**Cost.** A header of about 100 bytes in each request and reply of a site.

## Open

No agent may have the proof: it was restarted, is of 0.2.0, asks only workers, has not polled since the commit, or has not yet reached
the rebooted replica. Uncommitted entries can also make a log long enough. Then these histories give a and b the same disks and messages:

1. b stops. a and c commit nothing more. c falls silent, and a loses power.
2. b stops, and a's disk is copied. a and c commit. c falls silent, and a boots from the copy.

The waiver exists for the first, so it is accepted in the second. When c returns, it [keeps its state aside](bug-revived-exclusion.md).
The expected failure is `waiver_beside_an_old_disk_loses_nothing_after_a_power_loss`.

# An old disk revived an exclusion that had ended (partly open)

**Known issue (lost or forked data).** After `nodes resume-without`, or beside a removed replica's old disk, a replica that
reboots onto an earlier copy of its disk can form a quorum without the later changes.

Case `old-exclusion-revived-fork`, from a tester of release 0.2.0. **Fixed unless the old disk's machine has also rebooted.**

**Symptoms.** a and b excluded c. b died, c returned, and a and c published after `nodes resume-without b`. a then got an
earlier disk back, formed a quorum with b, and overwrote c's log. A removed b with an old disk did the same.

**Cause.** Recovery omits the minority if all remaining disks store the exclusion, assuming that one of them is current. A
waived or removed partner never deletes its copy.

**Fix.** Every remaining piece of evidence now counts:

- The runtime record names the last durable entry. A node whose disk ends before it deletes a stored exclusion that the
  record does not have.
- An excluded replica that answers with a more recent log refutes the exclusion.
- A replica whose committed entries a leader contradicts keeps its state in `consensus.replaced-TIME`, which
  `pessimist restore` accepts. The applied index is not durable, so a later proposal's origin index also proves a commit.
  A leader that sends a snapshot instead of entries is not checked. By reading, if c wins the next election, a and b keep
  their states aside instead, and the cluster waits for `override-quorum` on c.

**Open.** If a has also rebooted, and c is unreachable, a and b still continue from the old state. No rule at a and b can
prevent it: their disks and messages equal those after a power loss of both at the moment of b's death, when they must
continue without c. Removing b at the waiver, or a lease on the exclusion, changes neither disk. Only giving up
`resume-without`, or the unattended recovery beside an excluded replica, would close it. The expected failure is
`old_disk_and_waived_replica_wait_after_a_power_loss`.

The same holds for a removed b. With c excluded and unreachable, a and b see no difference between these:

1. Both disks are copied. Both machines lose power, and boot.
2. Both disks are copied. The cluster replaces c and b with d and e, and commits. a and b boot from the copies, cut off from d and e.

The [sites' proofs](bug-waiver-with-old-disk.md) would tell, but a and b recover before any arrives. Waiting for one would make
every such reboot depend on a site.

**Tests.** `crates/consensus/src/tests/old_disks.rs`. The case needs `exclusion_delay_seconds = 20` since the default grew.

**Cost.** One trailing field in a report and one in the runtime record. No further write to the disk.

**With the decision log.** After a reboot onto the old disk, the ledger still falls back to the earlier version and the withdrawn release. The sites then show a decision that it lacks,
and the cluster stops. So the loss is detected, but not prevented.

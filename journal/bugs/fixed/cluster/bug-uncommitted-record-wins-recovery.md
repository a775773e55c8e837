# An uncommitted record displaced a confirmed one in a recovery

**Symptom.** If `recover` started from a deposed leader's disk whose log ended with an uncommitted decision, a later release or run that only another disk had was lost.
So was one that the sites returned, unless their chain was longer. **Found by** reading, in the [check of the archive](../../../measurements/promise-check-of-the-archive.md).

**Cause.** The recovery treated the records of a disk like committed ones. Replicas [offer their replaced states](bug-recovery-from-lagging-disk.md) in no order, so the first extension won.

**Fix.** The recovery counts the records that are known to be committed: those of a backup, an archive or a signed chain. A later record gives way to any signed chain
of its generation, and to a disk with a later Raft log position. By Raft's leader completeness, that disk has every committed entry of the earlier one.

**The first fix lost signed records.** It counted a signed chain only when that added a record. If SOURCE already had all that the sites held, none counted as committed, and old disks
that had run on to a later term undid every version since their copy. The [check of tasks and shards](../../../measurements/promise-check-of-tasks-and-shards.md) found that. A site's statement now confirms the records that the ledger has.

**Not chosen.** Asking the replicas in the order of their positions needs a further request, and covers neither SOURCE nor the sites.

**Tests.** `crates/ledger/tests/ledger/recovery/disks.rs` tries each order. `test_log_of_a_later_term_replaces_the_longer_tail_of_the_source` runs on real replicas. So does
`test_old_disks_of_a_later_term_replace_no_version_that_a_site_has_too`.

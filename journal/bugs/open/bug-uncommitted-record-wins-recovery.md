# An uncommitted record can displace a confirmed one in a recovery

**Known issue (lost or forked data).** If `recover` starts from a deposed leader's disk whose log ends with an uncommitted decision, a later release or enrolment that only another disk has is lost.
Revocations and withdrawals return. Name every surviving data directory with `--other-disk`, or use an archive.

**Found by** reading, in the [check of the archive](../../measurements/promise-check-of-the-archive.md). It was not reproduced.

**Cause.** Replicas [offer their replaced states](../fixed/cluster/bug-recovery-from-lagging-disk.md) in no order. The first extension is adopted, and the committed log then counts as a fork.

**Next step.** Order the offers and the source by their Raft log positions.

**Tests.** There is no expected failure yet. It needs a leader that appends a decision after its read barrier, and is cut off before it replicates it.

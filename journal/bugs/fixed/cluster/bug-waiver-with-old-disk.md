# `resume-without` accepted an old disk

**Symptom.** a and c committed without b. a got an earlier disk, c fell silent, and `nodes resume-without c` lost the entries.

**Cause.** A waiver counted the silent replica as an empty disk, without knowing that this was the only bad one. Release 0.3.0 asked the runtime record, and proofs of commits
that the sites repeated. After a reboot, neither needed to exist.

**Fix.** Waivers and the proofs are deleted. With an [archive](../../../decisions/cluster/archive.md) the majority continues by itself, and without one `recover` starts an epoch and asks the sites.

**Tests.** `old_or_empty_disk_beside_a_silent_replica_loses_nothing` and `tests/operations/test_old_disks.py`.

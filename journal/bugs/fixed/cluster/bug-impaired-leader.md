# A leader that could not work kept its term

Cases `leader-without-api-links`, `leader-api-cut-stall` and `leader-with-hung-disk`, found by testers of release 0.2.0.

**Symptom.** With the leader cut off from the other API ports, or with its `fsync` stalled, nothing was published for as
long as the fault lasted, although two replicas were healthy. The cut also rejected uploads: see
`bug-unreachable-upload-declared-lost.md`.

**Cause.** Raft heartbeats need neither the API ports nor the disk, and only a broken reference check passed the leadership on.

**Fix.** `maintenance/leadership.rs` transfers it when the disk is failing or fewer than f other replicas answer pings. It
is a task of its own and reads no ledger, since a stalled disk blocks the driver. A leader without API links knows nothing
about the others, so it tries the next name that answers on the Raft port. That ring reaches a healthy replica within f
transfers, whereas a fixed preference could alternate between two impaired ones.

A second cause hid the fault: redb syncs a growing file under the lock that `begin_read` takes, so every async thread
blocked and the node could not report `disk_failing`. Readers now share the read transaction that the last commit opened.

**Tests.** The faults `cut_api_links` and `stall_fsync` in `tests/test_faults.py` (`impaired_leader`, `impaired_minority`).

**Cost.** Rounds pause for 10 to 16 s at the cut. If every API link is cut, there is an election about every 15 s.

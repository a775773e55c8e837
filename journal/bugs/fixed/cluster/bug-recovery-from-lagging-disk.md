# A recovery from one disk ignored what only another had

**Symptom.** `recover` from a replica's old or lagging disk lost the later decisions that no site had stored, although another replica's disk had them. A
[second reading](../../../measurements/second-reading-of-gate-and-recovery.md) of the deleted tests found it. In release 0.3.0, an override continued from the most recent log that any replica had.

**Cause.** `recover` sees only the files that it is given. Each replica then moved its own state aside.

**Fix.** Before it proposes the end, a node makes every replica offer the chain of its replaced states, and then their models, through the sites' commands
(`backup/replaced.rs`). The ledger has no new rule. A site's chain is signed and committed, whereas a disk's is neither, so it gets less:

| The replaced state | Effect | Reason |
|---|---|---|
| Extends the chain that the source and the sites gave | Adopted | |
| Forks from a backup or a signed chain | Only restrictions | A deposed leader's longer, uncommitted log would undo a confirmed release. |
| Shares no record of the latest generation | None | A thief who poses as the leader can write any generation into a log. |
| Is another cluster's | None | The first records of two clusters can be equal, so the node labels such a state when it starts. |

**Cost.** A silent replica delays the end until it starts or is removed. Only its disk can tell whether it has a later decision.

**Two disks** that contradict each other are [ordered by their log positions](bug-uncommitted-record-wins-recovery.md). `--other-disk` also keeps upload records and task files, so it stays.

**Tests.** `tests/operations/test_surviving_disks.py`.

# An abandoned restore later replaced a working cluster

Cases: `abandoned-restore-replaces-live-cluster`, `pending-restore-reverts-later-work`, `abandoned-restore-wins-after-crash`,
`restore-dropped-if-its-replica-is-late`. **Found by** three testers of the unreleased 0.3.0.

**Symptom.** The operator ran `restore` on one replica, but the other two returned and ran further nights. When the first was started, the cluster went back to the backup.

**First fix, in 0.3.0.** A later quorum cancelled a pending epoch if it had recorded a change since the command. That needed clocks and a file of service intervals.

**Second fix.** Since the [decision log](../../../decisions/cluster/decision-log.md), no replica follows another epoch. But `recover` replaced the operator's credentials, which locked
the operator out of a cluster that returned.

**Third fix.** `recover` keeps the replaced files in `cluster/before-epoch-N` until a command finds a ready replica of the new epoch. Until then, commands reach the earlier cluster if that
is the one that works, and say so. `cluster` commands refuse, and `recover --abandon` puts the files back. A later rotation stays in the running cluster's epoch, although `root` has signed the next.

**Rejected.** Abandoning without the command: replicas that restart by themselves while the operator copies files would discard the recovery. An operator's certificate from the root,
which both epochs accept: no rotation would end it.

**Test.** `test_operator_reaches_the_cluster_after_an_abandoned_recovery`.

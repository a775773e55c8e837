# A node deleted the runtime records of nodes in other mount namespaces

**Found by** the fault campaigns `crashes` and `growth`, on the unreleased 0.3.0. Both failed in one run of the suite on a shared machine.

**Symptom.** After a crash of their processes, two replicas waited for the silent third, and a sole replica asked for `--sole-replica`.
No data was at risk.

**Cause.** A starting node deletes the [records](../../../decisions/cluster/runtime-record.md) whose data directory does not exist. From another mount namespace with
the same `/dev/shm`, the campaigns' mounted disks are invisible. With a node restarting in such a namespace, both campaigns fail again.

**Fix.** A record names its mount namespace, and only a node in that namespace deletes it. Both campaigns then pass beside that node.

**Test.** `record_from_another_mount_namespace_is_valid_and_is_not_deleted`.

**Cost.** The record of a namespace that has ended stays until the reboot, or until its address is used again.

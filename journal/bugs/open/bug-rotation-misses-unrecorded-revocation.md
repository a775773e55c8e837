# A rotation of a stopped cluster misses a revocation that its machine has not stored (open)

**Known issue (leaks and access).** If another administrator revokes a node after the last `status` or `keys` command with `cluster/operator`, a rotation without a quorum writes new credentials for that node, and only warns not to copy them.

**Found by** a developer, in the [fix for other administrators' revocations](../fixed/cluster/bug-rotation-forgets-revoked-node.md).

**Cause.** With every node stopped and on another machine, the cluster directory is the same with and without the revocation.

**What was tried.** The rotation now also reads the lists of the nodes' credentials in the cluster directory, which covers nodes that run there. Writing no node's credentials without a quorum
would be safe, but a cluster that was stopped after a theft could then not be rotated before it restarts.

**Expected failure.** `test_rotation_knows_a_revocation_that_the_cluster_directory_has_not_stored`.

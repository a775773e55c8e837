# A rotation wrote the new authority's key for a revoked node

Case: `rotation-gives-key-to-revoked-node`. **Found by** a second tester of the operator's tools.

**Symptom.** It listed that directory among those to copy to their machines.

**Cause.** It renewed every directory in `cluster/nodes`.

**Fix.** It omits the nodes that the cluster has revoked. For a stopped cluster, it uses the list that `keys` stores with the operator's credentials.

**Test.** `test_rotation_gives_a_revoked_node_no_key`.

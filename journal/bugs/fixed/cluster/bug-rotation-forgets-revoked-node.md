# A rotation of a stopped cluster missed another administrator's revocation

Case: `rotation-forgets-revoked-node`. **Found by** a tester of the fixes to the recovery.

**Symptom.** `cluster rotate-authority` wrote the new key into the revoked node's directory, although the operator had run `status` after the revocation.

**Cause.** Without a quorum, the rotation reads a copy of the revocations in `cluster/operator`, which only `keys` wrote. The operator's address list is no substitute, since `status` only adds to it.

**Fix.** `status` adds to that copy too, at the cost of one request. The rotation also reads the lists of the nodes in the cluster directory. A revocation that nothing on that machine records [remains unknown](../../open/bug-rotation-misses-unrecorded-revocation.md).

**Test.** `test_rotation_gives_no_key_to_a_node_that_another_administrator_revoked`.

# A rotation of a stopped cluster can give a revoked node the new key (open)

**Known issue (leaks and access).** If other credentials than `cluster/operator` have revoked a node, `cluster rotate-authority` on a stopped cluster still writes the new key into that node's directory in `cluster/nodes`.

Case: `rotation-forgets-revoked-node`. **Found by** a tester of the fixes to the recovery.

**Cause.** Without a quorum, the rotation knows only the revocations that a `keys` command with `cluster/operator` has listed.

**Why it is open.** Omitting every node outside the operator's address list would also omit one that was created and has not joined yet. No fix was tried; the command only warns.

**Expected failure.** `tests/operations/test_rotation_after_revocation.py`.

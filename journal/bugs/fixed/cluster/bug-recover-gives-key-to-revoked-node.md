# A recovery gave the new authority's key to a revoked node

Case: `recover-gives-key-to-revoked-node`. **Found by** a tester of the fixes.

**Symptom.** After a backup, a node's revocation and a rotation, `recover` wrote that node's directory with the new key, and said to copy it to the stolen machine.

**Cause.** It read only the revocations of the backup.

**Fix.** Like a rotation of a stopped cluster, it also reads those that the credentials in the cluster directory have stored, and refuses such a replica.

**Test.** `test_recovery_gives_no_key_to_a_node_whose_revocation_the_cluster_directory_stores`.

# `cluster rotate-authority` omitted replicas whose directories were moved

**Found by** a tester of the operator's tools, in the unreleased 0.3.0. 0.2.0 has it too.

**Symptom.** It wrote only one replica's credentials, and the cluster lost its quorum. With credentials from `cluster issue --node`, the others exited:
"ca-key.pem: it is not the key of ca.pem".

**Cause.** The rotation covered only existing directories, and both commands wrote the authority's key only where one existed.

**Fix.** The rotation covers every member, and both commands give a replica the authority's key. If no node answers, a moved node's name is unknown:
the rotation prints its address, and `cluster issue --node` works once another node runs.

**Test.** `test_rotation_includes_replicas_whose_directories_were_moved`.

**Cost.** None.

# `create-node` refused a worker's name after a recovery

**Found by** a tester of the operator's tools.

**Symptom.** The manual says to add the workers again, but `cluster create-node` failed with "exists; choose another name".

**Cause.** A recovery replaces only its replicas' directories.

**Fix.** The command replaces the credentials and the config in a directory of an earlier epoch, unless that node is revoked.

**Test.** `test_worker_keeps_its_name_after_a_recovery`.

# After `--abandon` or during a rotation, `recover` accepted a working cluster

Case: `recover-seals-working-cluster-after-abandon`. **Found by** a tester of the fixes to the recovery.

**Symptom.** `recover URL` succeeded and sealed the archive, so the cluster confirmed nothing more.

**Cause.** Its query trusted only the root's last authority and later ones. Nodes with an earlier one appeared silent.

**Fix.** The query trusts the root's first authority, of which every later one is a successor.

**Test.** `tests/operations/test_recovery_guard.py`.

# `--abandon` could not remove the seal of an interrupted `recover URL`

Case: `interrupted-recover-leaves-seal`. **Found by** a tester of the fixes to the recovery.

**Symptom.** The earlier cluster returned and never became ready, and `--abandon` found no recovery.

**Cause.** The record of the seal was among the staged files, which are installed after the seal.

**Fix.** `recover` first writes `pending-seal.txt` into the cluster directory. `--abandon` removes that seal if the recovery's epoch was never installed and a majority of the earlier cluster runs.

**Test.** `tests/operations/test_interrupted_recovery.py`.

# A lost or outdated record could remove the installed policy

**Found by** the property test of lasting faults.

**Symptom.** The agent removed an intact `released/policy.onnx` after `latest/policy.onnx` and `released/release.json` were lost, or after the latter was replaced by the copy of an undone release.

**Cause.** A record was taken to describe the file beside it.

**Fix.** The record of an adopted policy is installed only with its file. A file whose own version the lease permits is not removed for another version's record.

**Test.** `no_lasting_fault_grants_a_permission_or_removes_a_policy`, with the seeds 136 and 370. Of 2,000 seeds, 21 failed before the second fix.

**Cost.** Two removals remain on purpose: at a flagged site whose latest file is unreadable, and after an earlier `state.json` with a withdrawal has returned.

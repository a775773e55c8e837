# A kill left one release's policy beside another's record

**Found by** a tester of release 0.2.0: `approve-installs-other-release-after-kill`.

**Symptom.** `policy approve 2` reported release 2, and installed the file of release 3.

**Cause.** `policy.onnx` and `release.json` were replaced by two renames, in `latest/` and in `released/`.

**Fix.** `PolicyDirectory` first writes `pending-release.json` with the new policy's hash. That record is in effect as soon
as the policy has the hash, for `approve`, `resume`, `show` and the agent alike.

**Test.** `record_describes_its_policy_after_an_interrupted_write`.

**Rejected.** Comparing the file's `version_hash` misses two derivations of one version. Removing the record first shows
readers no release at all.

**Cost.** One more small synced write and removal for each directory and derivation.

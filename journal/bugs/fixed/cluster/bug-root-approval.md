# Root's approval made the policy unreadable (root-approval-blocks-policy)

Found by a tester of the unreleased 0.3.0.

**Symptom.** After root ran `policy approve`, the service account could not read the policy.

**Cause.** The policy and its record had become private, and belonged to root.

**Fix.** Root gives the files to the directory's owner after writing them.

**Test.** `tests/operations/test_root_approval.py`.

**Cost.** None.

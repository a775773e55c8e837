# `policy withdraw` leaves the policy in a copy of `local`'s output that followed links (open)

**Found by** a tester of the fixes to reports and import. 0.2.0 leaves the file too.

**Symptom.** After `cp -rL`, `scp -r` or `zip -r`, the command succeeds in the copy, but `COPY/sites/SITE/policy.onnx` stays until the next night.

**Cause.** `data/released` is then a directory instead of a link to `sites/SITE`. Only the next night links it again, in `prepare_data_directory`.

**Fix.** None was tried. `policy` would have to recognize `local`'s layout, and merge two directories whose state files a running `advise` or `control` may be writing.

**Test.** The expected failure `test_withdrawal_removes_the_policy_of_a_dereferenced_copy`.

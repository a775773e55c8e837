# `policy withdraw` leaves the policy in a copy of `local`'s output that followed links

**Found by** a tester of the fixes to reports and import. 0.2.0 leaves the file too.

**Symptom.** After `cp -rL`, `scp -r` or `zip -r`, the command succeeds in the copy, but `COPY/sites/SITE/policy.onnx` stays until the next night.

**Cause.** `data/released` is then a directory instead of a link to `sites/SITE`. Only the next night links it again, in `prepare_data_directory`.

**Fix.** In such a copy, each `policy` command is applied to `sites/SITE` too, so `resume` and `approve` also put the file back.
Linking the directories as the next night does was rejected: that replaces the state files which a running `advise` or `control` may be writing.

**Test.** `test_withdrawal_removes_the_policy_of_a_dereferenced_copy`.

**Cost.** `policy` recognizes the layout of `local`, by `state/membership.toml`.

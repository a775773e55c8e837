# `nodes remove` dropped the last intact copy of a model

**Found by** a tester of the unreleased 0.3.0: `removal-drops-last-model-copy`. 0.2.0 has it too.

**Symptom.** c missed a version, b's copy was corrupt, and neither could reach a. `nodes remove a` succeeded, and the model answered 404.

**Cause.** Equal lists of missing blobs on the future voters counted as proof of loss. The leaving replica was never asked.

**Fix.** `require_no_last_copy` refuses the removal unless the leaving replica answers that it lacks those blobs too.
`nodes remove --force` skips this check, for a disk that is lost.

**Test:** `test_removal_of_a_silent_replica_that_may_hold_the_last_copy_is_refused`.

**Cost.** A replica's removal verifies the version blobs once more. `keys revoke node` is refused in the same case.
A node of 0.2.0 that handles the request does not check, nor does a node that joins under an existing name.

**Regression.** Once a model was lost everywhere, even a node that never joined needed `--force`. A replica that has never
been a voter is now asked only if a restore admitted it, since only then can its disk hold files that no voter gave it.
The test is `test_node_that_never_joined_holds_no_copy_unless_a_restore_admitted_it`.

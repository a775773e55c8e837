# A malformed upload for a cancelled run was rejected as `run_finished`

**Found by** a campaign of the fault test.

**Cause.** For agents of 0.1.0, an upload without a learner version was not compared with the layout of a cancelled run.

**Fix.** That exception is deleted.

**Test.** `upload_with_a_wrong_layout_is_malformed_after_a_cancellation`.

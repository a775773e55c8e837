# The deferral of a late upload left its round without a quorum

Case: `deferred-late-upload-stalls-round`. **Found by** a tester of the fixes to the recovery.

**Symptom.** The round waited for the quorum timeout, although enough sites were online.

**Cause.** A site does not train for the round that its pending upload targets. The [deferral](bug-upload-on-unreachable-replica-is-lost.md) ended only the round in which that upload was trained.

**Fix.** It ends the targeted round if that lacks its quorum. The other uploads stay pending for the next.

**Test.** `test_round_ends_after_the_deferral_of_a_late_upload_in_its_quorum`.

# After a rotation, a replaced PC kept its policy although no withdrawal could reach it

Case: `replaced-key-survives-rotation`. Found by a tester of the site agent.

**Symptom.** A site enrolled on a new PC, and the authority was rotated. The old PC's agent then retried without end, and its lease stayed valid for up to 72 hours.

**Cause.** A certificate of a replaced authority gets `forbidden`, which the agent treated as an outage.

**Fix.** That answer to a poll ends the lease. The agent does not exit with 77: the check has no read barrier, and a recovery may yet learn the key, so the refusal need not be final.

**Test.** `test_certificate_of_a_replaced_authority_ends_the_lease`.

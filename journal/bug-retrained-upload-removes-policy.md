# An agent takes its own earlier upload for another agent's (open)

Case: `retrained-upload-removes-policy`. **Found by** a tester of [the consent fix](bug-outbox-sent-after-consent-ended.md), which causes it.

**Symptom.** An agent restarts with narrower consent while its upload is in transit. It removes its policy and holds releases.

**Cause.** It trains the round again and overwrites the outbox, so the first upload's receipt has an unknown hash.

**A failed attempt.** Skipping the round fixed the case, but silently stalled a small fleet until the quorum's timeout, and broke
`test_waiting_upload_is_sent_only_while_its_columns_are_shared`. It was undone. Storing the replaced hash has not been tried.

**Expected failure.** `test_round_of_a_withheld_upload_gets_no_second_upload`, written for that attempt.

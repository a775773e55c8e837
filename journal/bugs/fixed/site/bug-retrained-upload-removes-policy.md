# An agent takes its own earlier upload for another agent's

Case: `retrained-upload-removes-policy`. **Found by** a tester of [the consent fix](bug-outbox-sent-after-consent-ended.md), which causes it.

**Symptom.** An agent restarts with narrower consent while its upload is in transit. It removes its policy and holds releases.
An upgrade from 0.2.0 takes the same path, since that release stored no consent with the outbox.

**Cause.** It trains the round again and overwrites the outbox, so the first upload's receipt has an unknown hash.

**Fix.** Before the outbox is overwritten with another upload of the same round, its hash is added to `replaced-uploads.bin`. Both checks for
a foreign upload, of the view and of the upload's reply, accept those hashes.

**A failed attempt.** Skipping the round fixed the case, but silently stalled a small fleet until the quorum's timeout, and broke
`test_waiting_upload_is_sent_only_while_its_columns_are_shared`. It was undone, and its test was replaced.

**Cost.** Each round reads the previous outbox once more.

**Test.** `test_late_receipt_causes_a_hold_only_for_an_upload_that_the_agent_never_sent` delivers the first or the second of three uploads for
one round, or bytes that the agent never sent.

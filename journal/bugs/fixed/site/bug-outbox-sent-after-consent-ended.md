# A waiting upload leaves the site after its consent has ended

Case: `outbox-sent-after-consent-ended`. **Found by** a tester of the site.

**Symptom.** An upload waits during an outage. The engineer removes a column from `shared_columns` and restarts the agent, which sends the upload.

**Cause.** Consent was checked at the import, and a stored upload needs none.

**Fix.** `outbox-consent.json` holds the settings of the stored upload. If they have narrowed, the agent trains the round again instead of sending it.
Skipping the round was written first and rejected, because a small fleet could then lack its quorum without a reported problem.

**Cost.** One small read in each round. An upload that an earlier build stored has no record. The first fix sent it, even after
consent had narrowed. It now counts as narrowed, so an upgrade drops a waiting upload, and the site trains again if the round is still open.

**Test.** `test_waiting_upload_is_sent_only_while_its_columns_are_shared` in `tests/operations/test_consent.py`, with and without the record.

# A JSON body that stalled got a final error

Case: `stalled-json-body-gets-final-error`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** A valid request whose body stalled got `invalid_request`, which tells a client not to repeat it.

**Cause.** axum refuses an unreadable body with the same status as an invalid one.

**Fix.** That refusal becomes `transfer_failed`. Only its text identifies it, so the test uses axum's real rejection.

**Test.** `unreadable_json_body_may_be_repeated_and_an_invalid_one_not`.

**Cost.** None.

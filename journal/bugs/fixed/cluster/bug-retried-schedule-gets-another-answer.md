# A retried schedule got another answer

Case: `retried-schedule-gets-another-answer`. **Found by** a tester of the clients' histories.

**Symptom.** The retry's answer had a later `effective_from_ms` than the stored schedule.

**Cause.** The handler returned the schedule that it had just built.

**Fix.** The ledger returns the stored schedule, and keeps that answer.

**Test.** `retry_of_a_schedule_gets_the_stored_one`.

# One poll with a stolen key withdrew a site's policy for good

Case: `stolen-key-withdraws-site-for-good`. Found by a tester of the site agent.

**Symptom.** A poll stored a withdrawal with the sequence number 2^64-1. No `policy resume` could exceed it, even after a new enrolment.

**Cause.** The ledger accepted any higher number.

**Fix.** From ledger version 6, one command raises the number by at most 2^24. Using all numbers up then takes 2^40 commits.

**Test.** `test_poll_cannot_use_up_the_sequence_numbers_of_a_hold`.

**Limit.** A number that an earlier release has stored stays.

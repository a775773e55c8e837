# A withdrawal removed a plant's measured saving

Case: `savings-vanish-with-policy`. **Found by** a tester of the users' commands. After `releases withdraw`, a plant with 4.4% was "not measured".

**Cause.** The record of a withdrawal or of a failed derivation had no `measured_savings`, and the heartbeat reads only that record.

**Fix.** Such a record keeps the previous one's figure. It is measured anew with the next policy.

**Test.** `test_measured_saving_outlasts_a_withdrawal`.

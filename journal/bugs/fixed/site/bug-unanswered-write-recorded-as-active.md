# An unanswered setpoint write was recorded as the policy's action

**Found by** a tester of the site agent and connectors.

**Symptom.** A firewall closed the connection at each write of the setpoint. `active` was never 1, yet 455 of 599 rows had
`pessimist_active = 1`, so the nights did not count them as the own controller's.

**Cause.** Every interruption took a pending write as possibly applied. So did a heartbeat that became late while the step was saved,
before any write.

**Fix.** The decision is revoked, as after a rejected write, unless the process has sent `active` = 1 since it last confirmed a 0.

**Test.** `test_an_unanswered_write_counts_as_advised_only_if_active_may_be_set`. The late heartbeat has no test of its own.

**Cost.** None.

# An automatic Modbus delay stopped control for good

**Found by** a tester of the site agent and connectors, as a lead from the code.

**Symptom.** After a few early timeouts, each poll ended with "the heartbeat was delayed", and no step was decided or recorded until a restart.

**Cause.** Only a timeout reset `request_delay`. A poll's reads and its writes can each meet `timeout_seconds` while their sum does not.

**Fix.** A late heartbeat resets the automatic delay too.

**Test.** `test_a_request_delay_that_makes_each_heartbeat_late_is_reset`.

**Cost.** After a pause of the process, a gateway that needs the delay takes up to four timeouts to get it back.

**An intermittent failure of that test.** A developer saw it at a load average of 270. The simulated clock was constant, so it became stale after `timeout_seconds`, and one further
read timeout prevented the step for good. The product was right. The test's clock now advances; its timeout and assertion are the same.

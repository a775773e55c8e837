# One missed ping restarted a follower's reference command

Case: `missed-ping-restarts-slow-check`. **Found by** a tester of the cluster's core.

**How it showed.** With a command of 30 s and pauses of 1.4 s every 20 s, no round opened in 218 s.

**Cause.** From 10 s on, the leader abandoned its request at the first missed ping, which cancelled the command.

**Fix.** It abandons the request only after a persistent outage, like other calls between nodes.

**Tests.** `test_short_pause_of_a_follower_does_not_restart_its_reference_command`.

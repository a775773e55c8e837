# Every round waited the whole minimum grace for a site that had never sent a heartbeat

Case: `min-grace-waits-for-dead-site`. **Found by** a tester of the learner of 0.4.0.

**Symptom.** With `--min-grace 30s` and one agent paused at its start, each round took 30 s.

**Cause.** A site without a heartbeat counted as seen at every planning step.

**Fix.** It has one liveness timeout from the run's first quorum, unless it uploaded in the previous round. An agent that sends heartbeats but cannot train is live, and is still awaited.

**Test.** `minimum_grace_waits_for_an_outlier_but_not_for_a_site_that_never_sends_a_heartbeat`.

**Cost.** None.

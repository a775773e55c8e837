# `status` did not name the agents of 0.1.0 after the nodes' upgrade

**Found by** the tester of the operator's tools. Release 0.2.0 named them.

**Symptom.** `status` showed no site that needs attention until a night had failed there. Such an agent follows no withdrawal.

**Cause.** The nodes' comparison of learner versions had been removed, since agents make it themselves. Those of 0.1.0 do not.

**Fix.** `GET /v1/sites` gives such an agent the problem "must upgrade". A third-party client may omit `learner_version`, so the test is on `agent_version`. No cost.

**Test.** `agent_of_the_first_release_is_reported_as_outdated`. The tester's script with real agents passes.

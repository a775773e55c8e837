# A held agent of 0.2.0 keeps its policy after two quick rollbacks (agent no longer supported)

**Closed without a fix.** The cluster no longer supports agents before 0.4.0. `status` names each one that remains (`agent_before_release_0_4_0_is_reported_as_outdated`).

**Found by** a tester of the unreleased 0.3.0 as a lead, and reproduced by a developer with an agent of 85c7974.

**Symptom.** The plant held release 2, and had stored release 3 for approval. While its agent was stopped, the operator rolled back to 2 and then
to 1. The plant kept release 2, and received no later release.

**Cause.** That agent applies a rollback to a held policy only if the last release that it stored has the same version.

**Failed attempt.** If another version was released in between, the poll [offered](bug-old-agent-replaces-its-policy.md) such an agent the rollback
as a withdrawal (34fc363). A tester of the restore fixes found that this also hit an agent that had missed nothing
(`held-old-agent-loses-rollback-release`). It stored the withdrawal under the rollback's number, so it never installed the rollback's target, even
after its upgrade, while `status` showed it as current. That took only plain use, so the change is undone.

Offering the missed rollback first was rejected on paper: the heartbeat does not tell when the agent has stored it.

So was a withdrawal under the missed number, followed by the rollback. An agent that missed nothing would ignore it, and one that did would remove its policy. But the first sends
the same heartbeat as one that has not applied the withdrawal yet, so only a guessed delay could separate the two offers, and it would delay every such rollback.

**Tests.** `held_agent_of_an_earlier_learner_gets_the_second_rollback_unchanged`.

# A held agent of 0.2.0 kept its policy after two quick rollbacks

**Found by** a tester of the unreleased 0.3.0 as a lead, and reproduced by a developer with an agent of 85c7974.

**Symptom.** The plant held release 2, and had stored release 3 for approval. While its agent was stopped, the operator rolled back to 2 and then
to 1. The plant kept release 2, and received no later release.

**Cause.** That agent applies a rollback to a held policy only if the last release that it stored has the same version.

**Fix.** If another version was released in between, the poll [offers](bug-old-agent-replaces-its-policy.md) such an agent the rollback as a withdrawal.
Offering the missed rollback first was rejected: the heartbeat does not tell when the agent has stored it.

**Test.** `agent_of_an_earlier_learner_gets_only_rollbacks_and_withdrawals`.

**Cost.** That plant has no policy to approve until the next release.

# An agent of 0.3.0 follows only the first rotation

**Found by** a tester of the decision log. It is a regression: in 0.3.0, each authority signed its successor.

**Symptom.** After a second rotation, or a rotation and a recovery, the agent could not connect, and got no withdrawal.

**Cause.** The agent trusts only its current authority, and the root signs the next one.

**Fix.** In a cluster that is older than its root, the previous authority signs its successor too. Newer agents ignore that signature.

**Test.** `test_released_agent_can_follow_each_rotation_and_recovery`, and a run with the released binary. The predecessor's signature and that test were removed after 0.4.0, with the support for such agents.

**Cost.** One more certificate in a node's handshake for each of the first 15 rotations. After those, or after a recovery without `cluster/authority`,
such an agent cannot connect until it is upgraded.

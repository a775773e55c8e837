# An agent of 0.3.0 follows only the first rotation (open)

**Known issue (harm to a plant).** After a second `rotate-authority`, or a rotation and a recovery, an agent of 0.3.0 cannot connect. It keeps its
policy and gets no withdrawal. Upgrade the agents before the first rotation.

**Found by** a tester of the decision log. It is a regression: in 0.3.0, each authority signed its successor.

**Cause.** The agent trusts only its current authority, and the root signs the next one.

**Not tried.** The previous authority could also sign its successor, where the cluster directory still has it. Newer agents would ignore that signature.

**Expected failure.** `test_client_that_trusts_only_the_previous_authority_connects_after_a_rotation`.

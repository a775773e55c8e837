# A site refused the nodes of a new cluster that the earlier one had revoked

**Found by** a tester of the site's agent, as a lead.

**Symptom.** After an enrolment in another cluster, the agent could not connect to a node with the name of a revoked one.

**Cause.** `revoked.toml` stayed among the credentials, and only ever grows.

**Fix.** Credentials of another cluster empty it.

**Test.** `test_revocations_of_the_earlier_cluster_do_not_apply`.

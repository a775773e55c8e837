# A refusal and a pause were reported as other outages

**Symptom.** `status` and `nodes list` with a monitor's key printed "No quorum confirms the membership" on a healthy cluster. The dashboard called
the paused replicas of `local` stopped. An outage page kept the sentence "The cluster still has its quorum" among its last known answers.

**Cause.** Each inferred a cause from the absence of an answer.

**Fix.** `inspect_cluster` returns a refusal as its own error. The cluster of `local` has stopped only if the processes in cluster.json have exited.
The sentence about the quorum is hidden in last known answers.

**Rejected.** Probing the lock of `local`: a probe that holds it for an instant could make the next night refuse to start. A reused pid only
gives the outage banner, which is then true too.

**Tests.** In tests/test_page_states.py: `test_refused_role_is_not_reported_as_a_lost_quorum`,
`test_paused_replicas_of_local_are_an_outage_and_exited_ones_are_not` and `test_outage_page_does_not_claim_a_quorum`.

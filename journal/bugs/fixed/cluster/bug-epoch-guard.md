# The guard of an override accepted what it could not verify

Cases `override-guard-fails-open` and `override-on-empty-replica`, from a tester of release 0.2.0.

**Symptoms.** `override-quorum` succeeded beside a healthy majority with an expired certificate, or just after the leader's
stop. It also succeeded on a replica that had been started on an empty disk. Each lost acknowledged changes.

**Cause.** A TLS refusal counted as a dead peer, only a leader counted as a working cluster, and an empty storage counted
as a state.

**Fix.** Both commands refuse if a configured replica runs but refuses the connection, or a majority of the voters runs with its
state. They also ask the members that the disk and the backup name. An override needs a log. `backup` names the TLS error.
A timeout cannot be refused, since lost machines time out: the running nodes [check again](bug-epoch-takeover.md).

**Tests.** `guard_refuses_beside_a_majority_that_has_no_leader_or_refuses_its_certificate`,
`override_refuses_a_replica_that_was_started_on_an_empty_disk` and
`epoch_that_began_behind_a_partition_yields_to_the_working_cluster`.

**Cost.** With an expired certificate, the other replicas must be stopped first. `restore` verifies the state that it replaces.

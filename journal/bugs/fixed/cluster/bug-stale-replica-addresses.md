# Stored replica addresses go stale when all replicas are replaced

Cases: `worker-expires-after-replica-replacement`, `second-operator-leaves-stale-addresses`. **Found by** testers of release 0.2.0
and of the unreleased 0.3.0.

**Symptom.** After the three replicas are replaced one at a time, a worker's certificate expires and it drops out; `cluster issue
--node` brings it back. If a second operator made the changes, new credentials list only the removed replicas.

**Cause.** A worker renews at the addresses in its `replicas.toml`, and `list_current_nodes` uses those of `cluster/operator`.
Nothing updates the first, and only commands with those credentials update the second.

**Fix.** Both take the addresses from the membership. A worker asks the current voters. `cluster create-node`, `issue` and
`rotate-authority` ask every address that the cluster directory knows, with a temporary certificate, and use the most recent membership
that any node reports. That needs no quorum. Only if no node answers, as before the first start, do they use the directory's files.

The first version asked all those addresses at once, and so preferred a node that tested a backup. The operator's addresses now come
first (`test_new_credentials_ignore_a_node_that_tests_a_backup`).

**Cost.** These commands wait 7 s for nodes that are cut off, and twice if the operator's addresses all fail.

**Tests.** `test_worker_renews_its_certificate_after_all_replicas_were_replaced` and
`test_new_directories_list_the_replicas_that_another_operator_added`.

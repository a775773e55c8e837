# A removed node blocks `create-node`

Case: `create-node-blocked-by-removed-node`. **Found by** a tester of release 0.2.0.

**Symptom.** After a node was replaced under another name at the same address, `cluster create-node` fails with "two nodes use
HOST:PORT".

**Cause.** Current nodes are selected by address, so the removed node's directory in `cluster/nodes` counts
again.

**Fix.** The command [asks the cluster for its members](bug-stale-replica-addresses.md), and matches them by name and address. A
`create-node` that fails also removes its incomplete directory, which used to stop every later `cluster` command.

**Tests.** `test_removed_node_does_not_block_its_reused_address` and `test_failed_node_creation_can_be_repeated`.

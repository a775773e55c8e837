# Adding a node that created its own cluster stops agents

Cases: `nodes-add-stops-agents`, `mistyped-nodes-add-cannot-be-undone`. **Found by** a tester of release 0.2.0, and the second by one of the
unreleased 0.3.0.

**Symptom.** The operator moved `cluster/nodes/*` away, and started the new node with `--bootstrap`. `nodes add` hangs, and agents
that ask the new node exit for good with "site ... is not enrolled".

**Cause.** `create-node` accepts an empty list of current nodes. Polls announce a node that has never joined,
and one node's refusal ends an agent.

**Fix.** At each of the three steps:

- `create-node` [asks the cluster for its members](bug-stale-replica-addresses.md), and refuses to write a node that lists no replica.
- `nodes add` refuses a node that works in another cluster, and names the remedy.
- Polls, tokens and the operator's address list omit a node until it has joined. The other replicas of a restore are the exception
  while there is one voter. A long poll now returns when the addresses change, so sites learn a new node no later than before.

The same case left a second, unreachable b after `nodes add b=WRONG_ADDRESS`. Adding b at its current address now removes that.

**Not changed.** One node's refusal still ends an agent, since every node of its own cluster answers after a read barrier.

**Tests.** `test_new_node_lists_the_replicas_whose_directories_were_moved`, `test_node_of_another_cluster_is_neither_added_nor_announced`
and `admission_at_the_current_address_ends_one_at_a_wrong_address`.

# In a fleet of 1,000 sites, an agent kept connecting to a removed node

Case: `removed-node-dialled-forever`. **Found by** a tester of the changes for overload. After `nodes remove` of a dead node, its sites connected to it every 45 s. It was never released.

**Cause.** In such a fleet only an answered ping ends a node's demotion, and nothing dropped an address that had left the list.

**Fix.** Only listed addresses are probed. **Test.** `removed_node_is_not_probed`.

# A former leader could delete the archive's current merge state

**Found by** a tester of the operator's tools, by reading the code. It repeats on nodes in one process, and was not shown on separate processes.

**Cause.** A compaction lists the archive's merge states, and deletes those that the node's ledger and log do not name. After a pause, the listing also has those of the next leader.
A recovery from that archive would start the merge afresh.

**Fix.** After the listing, a majority must confirm that the node still leads. Otherwise it leaves the merge states to the next compaction.

**Test.** `only_the_current_leader_deletes_a_merge_state_that_its_ledger_lacks`.

**Cost.** One round of heartbeats for each compaction.

# An upload with two intact copies was rejected as lost

Case: `intact-shard-uploads-rejected-as-lost`. **Found by** a tester of the clients' histories.

**Symptom.** Two shards rejoined under new IDs, and were down shortly afterwards. Their upload was rejected as `bytes_lost`.

**Cause.** The ledger names holders by ID. No member had those IDs any more, so each shard's silence counted as an absent copy.

**Fix.** The ledger keeps the name of each former ID. A member with that name counts as a possible holder until it answers or is removed. Adding the new ID to the holders was rejected, since an empty disk would then count as a copy.

The first fix kept a replica from rejoining while those shards were down, since a membership change waited for the upload's copies. It now waits only if it removes a possible holder, or raises the number of copies.

**Test.** `node_that_rejoins_may_still_hold_its_blobs_until_it_is_removed`.

**Cost.** One row for each rejoin.

# Uploads that arrived during a shard's removal lost a copy

Case: `shard-removal-leaves-one-copy`. **Found by** a tester of the cluster's promises. 0.4.0 has it too.

**Symptom.** With one replica, `nodes remove` exited with 0, and about 30 acknowledged uploads became `bytes_lost`. With three, the loss of one disk just after the removal did the same.

**Cause.** The removal copied the uploads that were pending at its start, while the shard still counted as a holder of new ones. After the commit, no node could fetch from it.

**Fix.** A removal first marks the worker as leaving in the ledger. From that entry on, the ledger does not count its copy of a new upload, and the nodes store one more.
So the copying sees every upload that depends on it. `nodes add` removes the mark of a removal that failed.

A voter needs no mark: without it, a majority's copies are still one more than the smaller membership can lose.

**Not chosen.** Fetching from the removed node would need its address and its goodwill after the removal. Repeating the copying until nothing is left never ends under load.

**Tests.** `new_upload_cannot_depend_on_a_leaving_worker` and `upload_gets_all_its_copies_elsewhere_once_the_removal_of_its_shard_has_begun`.

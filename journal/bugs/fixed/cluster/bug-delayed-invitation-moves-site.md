# A delayed invitation undid a later one to another task

Case: `delayed-invitation-moves-site`. Case: `delayed-invitation-voids-later-token`. **Found by** a tester of the cluster's core, and by one of the clients' histories.

**Symptom.** The site moved back to the earlier task, and its acknowledged token failed.

**Cause.** Each task had its own record of a site's last change.

**Fix.** A site's last change is the latest in any task. See [subjects](../../../decisions/cluster/request-subjects.md).

**Test.** `crates/ledger/tests/ledger/request_pairs.rs`.

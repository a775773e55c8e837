# One site's unread replies kept other sites out of every run

Case: `unread-replies-block-other-sites`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** A site that stopped reading held the whole budget for replies, also after its revocation. An agent that was 64 versions behind never uploaded again.

**Cause.** The budget had no share for each site, HTTP/2 had no timeout, and a revocation closed no connection.

**Fix.** A site holds at most two queued replies, and each counts as at most an eighth of the budget. An HTTP/2 connection that answers no ping closes after 120 s, and that of a revoked key with such a reply within 30 s. See [the decision](../../../decisions/cluster/caller-budgets.md).

**Test.** `unread_replies_block_only_their_site_and_end_with_its_connection`. No test covers the two timers.

**Cost.** The node computes two of a site's large replies at a time, and four of an administrator's.

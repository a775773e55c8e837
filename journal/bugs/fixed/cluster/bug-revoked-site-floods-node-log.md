# A revoked site wrote 8,000 warnings with each request

Case: `revoked-site-floods-node-log`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** 20 requests with empty statements added 30 MB to the log.

**Cause.** Each invalid statement is logged, and their number had no limit.

**Fix.** A request has at most 64 statements. A revoked site may still call, since it can prove a lost decision, and the reply still has the latest version's number. See [the decision](../../../decisions/cluster/caller-budgets.md).

**Test.** `refused_requests_do_not_reach_the_log`.

**Cost.** None.

# A late request undid a later change

Cases: `retried-command-applied-twice`, `delayed-resume-ends-withdrawal-hold`, `delayed-request-undoes-withdrawal-hold`, J40.

**Found by** testers of release 0.2.0, and J40 by a reader of the journal.

**How it showed.** A command failed over and succeeded, and its stalled first attempt arrived later. It ended the hold of a
later withdrawal, so the next run released to every plant. It also undid a suspension, a schedule and a node's removal,
and replaced the token that `sites invite` had printed. The campaigns avoided the race by waiting for every replica (J40).

**Cause.** The node read the guarding revision when the request arrived, so a late one always passed. Withdrawals,
rollbacks, restores and enrolments did not advance that revision at all.

**Fix.** The client reads a revision, and sends it with each attempt. `apply/requests.rs` checks it in the entry that makes
the change, against the last change of the same subject. The hash of operator, revision, method, path and body identifies
the request, and a duplicate gets the first response, even a refusal. Three kinds of change needed more:

- A token's key is derived from that hash and the authority's key, so that a retry after a lost reply returns the recorded token.
- A membership entry cannot carry the check. The node drops its work when a later request names the same node.
- `nodes resume-without` has no quorum, so it names the node's present wait instead.

**Rejected.** An ID alone does not stop an attempt whose command had failed, and a revision alone fails a retry whose first
attempt had succeeded. A client that repeats a refused change with a new revision would end a hold that its operator never saw.

**Tests.** `crates/ledger/tests/ledger/requests.rs`, `tests/operations/test_late_requests.py`, and the fault
`duplicate_operator_requests`, whose campaign failed before the fix. The wait of J40 is gone. Two cases now stall the read of
the revision and pass for that reason, so they were rerun with a proxy that holds the change itself.

**Cost.** One more read for each command, and one ledger record for each request. Of two concurrent changes of one
subject, the second now fails with `conflict`. Tokens have Ed25519 keys.

**Limits.** A request without the header cannot be told from a new one, and neither can any request until the last node is
upgraded. A refusal that the node gives without the ledger, as for a version that does not exist yet, is not recorded.

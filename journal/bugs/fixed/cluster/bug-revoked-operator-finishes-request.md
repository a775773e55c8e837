# A revoked operator finished a request

Case: `revoked-operator-finishes-request`.

**Found by** a tester of release 0.2.0.

**How it showed.** An operator sent the headers of two requests, was revoked, and sent the bodies 70 s later. The operator
got an enrolment token and revoked a site.

**Cause.** The revocation was checked only before the body was read, and a body has no total deadline.

**Fix.** A node reads an operator's whole body before the handler's check, which also covers an expired certificate, a
waiver and a rolling upgrade. The ledger checks again in the entry that makes the change, which covers a slow handler and
a delayed proposal. A membership change that still waits is dropped when its operator is revoked.

**Tests.** `request_is_refused_once_its_operator_is_revoked` in the ledger. In `tests/operations/test_late_requests.py`,
`test_operator_who_is_revoked_before_the_end_of_the_body_is_refused` and `test_stalled_removal_is_abandoned_after_a_later_change`.

**Cost.** None in speed or formats beyond [the request's entry](bug-late-operator-request.md).

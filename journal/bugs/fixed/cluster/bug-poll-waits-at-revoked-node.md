# A site missed a node's revocation, and the whole run

ID: R6. **Found by** repeated runs of the test suite on release 0.2.0: `test_revoked_operator_monitor_and_node_stay_out` failed in 1 of 8.

**Cause.** By reading, not by a trace of the failed run: the site's long poll kept waiting at the revoked node, whose ledger no longer advances.

**Fix.** A node that is refused or removed ends its waiting polls (`crates/coordinator/src/api/poll.rs`), so the site asks another one.

**Test.** That test, unchanged, passed 30 of 30 runs under CPU load. At the earlier rate, this would happen by chance about once in 55 attempts.

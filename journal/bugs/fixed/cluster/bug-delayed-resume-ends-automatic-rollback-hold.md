# A delayed resume ended the hold of the cluster's rollback

Case: `delayed-resume-ends-automatic-rollback-hold`. **Found by** a tester of the clients' histories.

**Symptom.** A resume that was sent before a pilot's alarm ended the hold of the rollback that followed.

**Cause.** The cluster's commands outdated requests only if the hold's reason changed, and that was `rollback` before and after.

**Fix.** Any new release record during a hold outdates the requests about that hold. See [subjects](../../../decisions/cluster/request-subjects.md).

**Test.** `crates/ledger/tests/ledger/request_pairs.rs`.

# A revocation during a recovery blocked its end beside a small task

Case: `revocation-blocks-recovery-of-small-task`. **Found by** a tester of the operator's tools.

**Symptom.** All remaining sites had reported, and `status` still said that the recovery needs over half of the sites.

**Cause.** The revoked site counted as one that the registry lacks, which may belong to any task. A task with one site then needed two reports.

**Fix.** It counts only toward its own task. It must still count there, since an earlier cluster does not know of the revocation.

**Test.** `test_revoked_site_does_not_count_toward_the_majority_of_another_task`.

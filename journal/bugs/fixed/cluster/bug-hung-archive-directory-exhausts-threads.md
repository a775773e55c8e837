# A hung archive directory stopped every replica after 47 minutes

Case: `hung-archive-directory-exhausts-threads`. **Found by** a tester of the operator's tools of 0.4.0, and by a code reviewer.

**Symptom.** Each node gained a blocked thread every 5.5 s. At 512, all replicas reported failed storage at once.

**Cause.** A timeout abandoned the system call, whose thread belongs to the pool that the blob store uses.

**Fix.** An operation on a directory keeps one of 128 permits until it returns. The attempts on a hung directory pause for a quarter of its outage. See [the decision](../../../decisions/cluster/caller-budgets.md).

**Test.** `hung_directory_blocks_few_operations_and_is_used_again_when_it_answers`.

**Cost.** A new mount that replaces a hung one is noticed after up to a quarter of the outage.

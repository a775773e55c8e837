# A deleted copy of the archive blocked `recover --abandon`

Case: `deleted-archive-copy-blocks-abandon`. **Found by** a tester of the fixes.

**Symptom.** `recover file://COPY` failed after its seal, the operator deleted the copy, and `recover BACKUP` followed. When the earlier cluster returned, every `--abandon` failed.

**Cause.** [The second recovery takes over each pending seal](bug-second-recover-forgets-pending-seal.md), and `--abandon` failed on any that it could not remove.

**Fix.** That is only a warning if the earlier cluster is ready, and none of its nodes names the archive.

**Test.** `test_abandonment_needs_no_archive_that_the_earlier_cluster_does_not_use`, and for the refusal `test_abandonment_fails_while_the_attached_archive_is_unreachable`.

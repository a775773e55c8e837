# A detachment discarded the only copy of most models

Case: `detach-after-recovery-loses-models`. **Found by** a tester of the operator's tools.

**Symptom.** Soon after a recovery, `archive detach` and `attach` left over half of 151 models on no replica and in no readable attachment.

**Cause.** The recovery ended before the replicas had fetched the files, and the detachment checked no copies.

**Fix.** `recover` writes every file, and a detachment first waits until a majority has verified all of them. A recovery also searches the earlier attachments at its URL. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_detachment_first_fetches_the_files_that_only_the_archive_has`.

**Cost.** A detachment reads every file on a majority of the replicas.

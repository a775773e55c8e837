# A recovered cluster depended on the archive for its files

Case: `archive-outage-after-recovery-stalls-runs` and `empty-archive-directory-forgets-models`. **Found by** a second tester of the operator's tools.

**Symptom.** Without the archive, no run worked after a recovery. Beside an empty mount point, the replicas forgot the archived models.

**Cause.** `recover` left the files for the replicas to fetch.

**Fix.** It writes every file itself. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_recovery_writes_every_file_of_the_archive_to_every_replica`.

# A recovery from a detached archive wrote no model

Case: `detached-archive-loses-models`. **Found by** a tester of the operator's tools.

**Symptom.** `--verify` passed and `recover` exited with 0, but the recovered cluster had no earlier model, task file or history file.

**Cause.** `recover` left the files for the replicas to fetch, and they read no detached archive.

**Fix.** `recover` writes every file itself, through the same reads as `--verify`. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_recovery_writes_every_file_of_the_archive_to_every_replica`.

**Cost.** The command downloads the whole history, 16 files at a time, and needs the space for each replica's copy.

# A slow archive blocked every commit for as long as a large file took

Case: `slow-archive-blocks-cluster-during-large-blob`. **Found by** a tester of the operator's tools of 0.4.0.

**Symptom.** At 700 kB/s, a task of 60 MB stopped all commands for 87 to 175 s.

**Cause.** The leader suspended the archive only after an error, and a file's timeout grows with its size.

**Fix.** The archive counts as slow when one segment's files take over 5 s. The leader then suspends it, and the transfer continues. See [the decision](../../../decisions/cluster/liveness-and-leadership.md).

**Test.** `test_archive_is_suspended_while_it_takes_a_large_file_slowly`.

**Cost.** The archive is behind during such a transfer, which `status` shows.
